package sim

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A node's clock moves on as it works, so that a leader which checks every piece
// singly is as late here as it would be on a real processor. BenchmarkCosts measures
// the prices by the byte, and lab/sim/README.md says where the others come from.
const (
	signCost    = 190 * time.Microsecond
	verifyCost  = 1040 * time.Microsecond
	decodeCost  = 17 * time.Microsecond // of a piece
	keyCost     = 900 * time.Nanosecond // to add one to a sum
	ed25519Cost = 50 * time.Microsecond
	sendCost    = 20 * time.Microsecond // of a message to one peer, with its first packet
	receiveCost = 20 * time.Microsecond
	packetCost  = 3 * time.Microsecond // for each further packet, at either end
	wakeCost    = 2 * time.Microsecond
	meetingCost = 100 * time.Microsecond // working out the key for a peer
	syncWait    = 2 * time.Millisecond

	// Nanoseconds a byte.
	writeCost = 2.0 // into the page cache, with a checksum
	readCost  = 1.0 // with its hash
	syncCost  = 1.5 // of waiting, for what has been written since the last sync

	replicaCores = 4 // among which a replica shares a search for liars; a witness has one
)

// taskCosts are in nanoseconds, for each byte or whatever else a task is counted in.
var taskCosts = [...]float64{
	core.Hashing:   0.6,
	core.Coding:    0.05,
	core.Checking:  1,
	core.Applying:  8,
	core.Rehashing: 700,
	core.Verifying: float64(ed25519Cost),
	core.Loading:   6,
}

// Charge implements [core.Meter].
func (n *node) Charge(task core.Task, size int) {
	if n.spend(time.Duration(taskCosts[task] * float64(size))); task == core.Rehashing && n.world.paged {
		n.spend(pagedLevelCost * time.Duration(size))
	}
}

// spend takes the processor. While a witness's works in the background too, each
// gets half of it.
func (n *node) spend(cpu time.Duration) {
	n.cpu += cpu
	if n.job != nil {
		n.job.cpu += cpu
		return
	}
	now := n.time()
	if n.busy = now + cpu; now < n.jobsEnd {
		n.busy += min(cpu, n.jobsEnd-now)
		n.jobsEnd, n.displaced = n.jobsEnd+cpu, n.displaced+cpu
	}
	n.busy = max(n.busy, n.takeSharedCore(cpu))
}

// takeSharedCore returns when a processor that witnesses share will have done the work.
func (n *node) takeSharedCore(cpu time.Duration) time.Duration {
	w := n.world
	if len(w.cores) == 0 || n.isReplica() {
		return 0
	}
	free := &w.cores[n.id%len(w.cores)]
	*free = max(*free, w.now) + cpu
	return *free
}

// wait holds the caller up, but not the processor.
func (n *node) wait(d time.Duration) {
	if n.job != nil {
		n.job.waits += d
	} else {
		n.busy = n.time() + d
	}
}

// pricedCrypto is the fake, at the price of BLS.
type pricedCrypto struct{ n *node }

func (c pricedCrypto) Add(signatures []cosign.Signature) (cosign.Signature, error) {
	c.n.spend(time.Duration(len(signatures)) * decodeCost)
	if s := c.n.world.succession; s != nil && len(signatures) > 0 && slices.Contains(s.approvals, signatures[0]) {
		return cosign.Add(signatures)
	}
	return c.n.world.crypto.Add(signatures)
}

func (c pricedCrypto) Verify(r *cosign.Roster, message []byte, aggregates ...cosign.Aggregate) []bool {
	var cost time.Duration
	for _, a := range aggregates {
		cost += priceOf(r, a)
	}
	c.n.spend(cost)
	if cores := time.Duration(min(len(aggregates), replicaCores)); c.n.isReplica() && cores > 1 {
		c.n.busy -= cost - cost/cores
	}
	if s := c.n.world.succession; s != nil && bytes.Equal(message, s.message) {
		return []bool{slices.Contains(s.approvals, aggregates[0].Signature)}
	}
	return c.n.world.crypto.Verify(r, message, aggregates...)
}

func priceOf(r *cosign.Roster, a cosign.Aggregate) time.Duration {
	signers := a.Signers.Count()
	return verifyCost + time.Duration(min(signers, max(len(r.Witnesses)-signers, 0)))*keyCost
}

func (c pricedCrypto) CheckStamp(r *cosign.Roster, s *cosign.Stamp) error {
	c.n.spend(ed25519Cost)
	return c.n.world.crypto.CheckStamp(r, s)
}

func (c pricedCrypto) CheckCertificate(r *cosign.Roster, cert *cosign.Certificate) error {
	c.n.spend(ed25519Cost + priceOf(r, cert.Aggregate))
	return c.n.world.crypto.CheckCertificate(r, cert)
}

type pricedSigner struct {
	n *node
	core.Signer
}

func (s pricedSigner) Sign(message []byte) cosign.Signature {
	s.n.spend(signCost)
	return s.Signer.Sign(message)
}
