package authority

import (
	"cmp"
	"slices"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/wire"
)

// A refusal binds every copy of a request, at a replica of any release. Earlier ones bind only what a gate has refused, in the form
// that it had. So the leader is also sent a stand-in: a change that no gate passes, under the attempt that must be bound.

// A twin is the other form of a forced change, which advances the serial only in an unsigned zone.
type twin struct {
	attempt  wire.Attempt
	advances bool
}

// chooseAttempt has both forms go by the one that advances the serial, unless an earlier release knows them apart.
// Replicas may disagree on whether one runs, so a refusal always binds the other form too.
func (r *Replica) chooseAttempt(q *request, t twin) {
	if t == (twin{}) {
		return
	}
	first, second := q.change.Attempt, t.attempt
	if t.advances && !slices.ContainsFunc(r.others, r.runsOldRelease) {
		first, second = second, first
	}
	bound := func(a wire.Attempt) bool {
		return slices.ContainsFunc(r.orders().Refusals, func(e orders.Refusal) bool { return e.Attempt == a && q.change.AsOf < e.Until })
	}
	if bound(second) && !bound(first) { // if both are, the first has the true reason
		first, second = second, first
	}
	q.change.Attempt, q.unbound = first, second
}

// toForward returns q's change, or a stand-in for it.
func (r *Replica) toForward(q *request) wire.Change {
	c := q.change
	standIn := func(id [16]byte, a wire.Attempt, first uint64) wire.Change {
		return wire.Change{Fingerprint: intake.FingerprintOf(id[:]), Data: id[:], Attempt: a, AsOf: c.AsOf, First: first, Seq: c.Seq}
	}
	attempt := c.Attempt
	if q.refusal != nil {
		attempt = q.unbound
	}
	switch _, number := r.receipts.Find(c.ID); {
	case number != 0 && (q.refusal != nil || r.runsOldRelease(r.leader())):
		// The gate passes over a key that is taken. First has the leader answer only while it remembers that key, and so has taken no copy.
		var id [16]byte
		copy(id[:], attempt[:])
		return standIn(id, attempt, number-1)
	case q.refusal != nil:
		return standIn(c.ID, attempt, c.First)
	}
	return c
}

// onRefusal tells the client, once every form of its request is bound.
func (r *Replica) onRefusal(q *request, err error) {
	if q.conflicts && r.receipts.has(q.change.ID) {
		err = errKeyUsed
	}
	if q.refusal != nil || q.unbound == (wire.Attempt{}) {
		r.counters.Refused++
		r.end(q, cmp.Or(q.refusal, err))
		return
	}
	delete(r.inbox.byNumber, q.number) // no second copy of this verdict may pass for the next
	r.enter(q)
	q.refusal, q.change.Seq, q.sendAt, q.sends = err, q.number, r.now, 0
}
