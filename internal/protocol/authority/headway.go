package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/timing"
)

// This file tells whether a leader's work is overdue. Package election then has another replica try: see its headway.go.
const (
	// offerRests is how long an offer may gain nothing: the witnesses are asked each second, and may be 1.5 s away.
	offerRests = 5 * time.Second
	// perByte is added for a batch. The larger that is, the longer it takes a witness, and the more a change of leader throws away.
	perByte = time.Microsecond
	// writeRests is how long orders may be on their way to the witnesses.
	writeRests = 2 * timing.Escrow
)

// An offerWatch is how far the offer of a batch or a roster has got, and since when.
type offerWatch struct {
	digest  cosign.Digest
	arrived float64
	movedAt time.Time
}

// watchOffer is one of a leader's chores.
func (r *Replica) watchOffer() {
	w, digest := &r.leading.offerWatch, r.awaitedOffer()
	if digest != w.digest || digest.Size == 0 {
		*w = offerWatch{digest: digest, movedAt: r.now}
	}
	arrived, _ := r.sender().Progress(digest)
	if arrived > w.arrived {
		w.arrived = arrived
		w.movedAt = r.now
	}
	if r.offerIsOverdue() {
		r.complain("a large change or a roster has stopped on its way to the witnesses: check that large packets get from this replica to them, and that their disks have room")
	}
}

// awaitedOffer returns the batch or the roster that is on its way, or zero. Once it has arrived, no other leader could do more for it.
func (r *Replica) awaitedOffer() cosign.Digest {
	g := r.leading
	if g.batch != nil && r.sender().IsOnItsWay(g.batchDigest) {
		return g.batchDigest
	}
	if r.approvedNext() == nil {
		return cosign.Digest{}
	}
	digest, _ := r.offeredRoster()
	if !r.sender().IsOnItsWay(digest) {
		return cosign.Digest{}
	}
	return digest
}

func (r *Replica) offerIsOverdue() bool {
	w := &r.leading.offerWatch
	return w.digest.Size > 0 && r.now.Sub(w.movedAt) > offerRests+time.Duration(w.digest.Size)*perByte
}

// statementIsOverdue reports whether this leader has long published nothing, although a statement waits.
// While it carries out orders it stays, since a successor could write none before that statement is published.
func (r *Replica) statementIsOverdue() bool {
	g := r.leading
	idle := min(r.stalledFor(), r.now.Sub(r.movedAt), r.now.Sub(g.term.Began), r.now.Sub(g.orderBook.OrderedAt))
	return idle > timing.Restamp+time.Duration(len(r.pending[0].batch()))*perByte
}

// witnessesAreAtFault reports whether too many say that they cannot sign, or would answer no successor's claim.
func (r *Replica) witnessesAreAtFault() bool {
	roster := r.head.Roster
	return min(r.directory.Willing(), len(roster.Witnesses)-r.leading.orderBook.Forgetful()) < roster.Threshold
}

// workIsOverdue is [election.Condition.IsOverdue].
func (r *Replica) workIsOverdue() bool {
	isOverdue := r.offerIsOverdue() || r.leading.orderBook.Waited(r.now) > writeRests
	if r.stalledFor() > timing.Restamp {
		isOverdue = r.statementIsOverdue() // a batch and orders may only be waiting behind it
	}
	return isOverdue && !r.witnessesAreAtFault()
}
