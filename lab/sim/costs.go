package sim

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A node's clock moves on as it works, so that a leader which checks every piece
// singly is as late here as it would be on a real processor. The prices of BLS
// are the design's measurements; the others are round figures.
const (
	signCost    = 190 * time.Microsecond
	verifyCost  = 1040 * time.Microsecond
	decodeCost  = 17 * time.Microsecond // of a piece
	keyCost     = 900 * time.Nanosecond // to add one to a sum
	ed25519Cost = 50 * time.Microsecond
	sendCost    = 20 * time.Microsecond
	receiveCost = 20 * time.Microsecond
	wakeCost    = 2 * time.Microsecond
	meetingCost = 100 * time.Microsecond // working out the key for a peer
	syncWait    = 2 * time.Millisecond

	replicaCores = 4 // among which a replica shares a search for liars
)

func (n *node) spend(cpu time.Duration) {
	n.cpu += cpu
	n.busy = n.time() + cpu
	if w := n.world; len(w.cores) > 0 && !n.isReplica() {
		free := &w.cores[n.id%len(w.cores)]
		*free = max(*free, w.now) + cpu
		n.busy = max(n.busy, *free)
	}
}

// pricedCrypto is the stand-in, at the price of BLS.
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
