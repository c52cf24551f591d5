package authority

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
)

// A whole zone comes as a difference from the published one, and is refused if any change has come between. In a busy zone one always has.
// So a sender that is overtaken twice gets a reservation: other changes wait until its next difference is judged. None of this bears on safety.
const (
	// A sender has reservationLasts to hear of its refusal, read the zone and send again, and reservationPerByte more for a large difference.
	reservationLasts, reservationPerByte = 10 * time.Second, time.Microsecond
	// After a reservation, other changes have the gate for so many times as long.
	reservationRest = 3
)

// A reservation is a leader's state for that. Its times are counted in statements, and the zero value holds nothing up.
type reservation struct {
	// Of the last difference that was overtaken, unless one has been judged since.
	base      cosign.Hash
	fed       uint64 // how many changes the leader had taken
	expiresAt uint64 // its sender has given up, if no other has come by then

	began, ends uint64 // of the last reservation
}

func (t *reservation) holds(head uint64) bool { return head < t.ends }

// overtaken notes a refusal, whose sender should be back before a statement is published.
func (t *reservation) overtaken(base cosign.Hash, fed, head, back uint64) {
	if again := head < t.expiresAt && base != t.base && fed > t.fed; again && head >= t.ends+reservationRest*(t.ends-t.began) {
		t.began, t.ends = head, back
	}
	t.base = base
	t.fed = fed
	t.expiresAt = back
}

// served notes that a difference is taken, or refused for what it holds.
func (t *reservation) served(head uint64) { t.expiresAt, t.ends = 0, min(t.ends, head) }

// noteOvertaken is for a difference from another zone, whose refusal is told once a statement is published.
func (r *Replica) noteOvertaken(c *intake.Change, final uint64) {
	it := r.blobs.Find(c.Stored)
	mayNotFit := it != nil && !r.blobs.IsSaved(it) // others would then wait for it in vain
	if r.isWholeZone(&c.Change) && !mayNotFit {
		back := final + r.statementsIn(reservationLasts+time.Duration(c.Size())*reservationPerByte)
		r.leading.admission.turn.overtaken(c.Base, r.backlog.Fed, r.head.Number, back)
	}
}

// noteJudged is for a change that is taken, or refused for what it holds. If it is a whole zone, its sender will not be back.
func (r *Replica) noteJudged(c *intake.Change) {
	if r.isWholeZone(&c.Change) {
		r.leading.admission.turn.served(r.head.Number)
	}
}

// isWholeZone reports whether c is a difference, from a sender who may edit every name. No other may hold up the rest.
func (r *Replica) isWholeZone(c *wire.Change) bool {
	if c.Base == (cosign.Hash{}) {
		return false
	}
	t := r.orders().TokenByID(c.Token)
	return c.Token == "" || t != nil && len(t.Scope) == 0
}
