package authority

import (
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/snapshot"
)

// The order for the highest serial ([orders.Serial]) has one invariant: a serial is never put back until the
// witnesses hold the one that it replaces. So no loss of disks lets an old version undo the change that took it back.

const (
	// A put-back is offered again within putBackTurn, or has been given up.
	putBackTurn = time.Second
)

// Leads reports whether this replica is the leader.
func (r *Replica) Leads() bool { return r.leading != nil }

// Serial is for after [Replica.CatchUp]. It returns the order for the highest serial.
func (r *Replica) Serial() orders.Serial { return r.orders().Serial }

// SetHighestSerial makes that serial count as the highest so far, whatever came before. It is an order.
func (r *Replica) SetHighestSerial(highest uint32, from orders.Server, done func(error)) {
	r.order(&orders.ResetSerial{Highest: highest, AsOf: r.head.Number, From: from}, nil, done)
}

// NoteSerial replaces the order with what the log has added to it, unless it is no longer old. It is an order.
func (r *Replica) NoteSerial(old, next orders.Serial, done func(error)) {
	if r.orders().Serial != old {
		done(errOvertaken)
		return
	}
	r.order(&orders.NoteSerial{Serial: next}, nil, done)
}

// MayFollow has a change that puts the serial back wait for its order, which it gives.
// Other changes wait meanwhile, or they would raise the serial past each order.
func (r gateView) MayFollow(old, next *snapshot.Snapshot) bool {
	if !putsBack(old, next) {
		return !r.now.Before(r.leading.admission.putBackUntil)
	}
	was, _ := zone.SerialOf(old)
	kept := r.orders().Serial
	covered := kept.Given && !zone.Newer(was, kept.Highest)
	if covered && r.leading.orderBook.UrgentAreConfirmed() {
		r.leading.admission.putBackUntil = time.Time{}
		return true
	}
	if !covered {
		o := r.orders().Clone()
		o.Serial, o.Revision = kept.Covering(was, r.head.Snapshot, r.head.Number), r.env.Rand.Uint64()
		r.leading.orderBook.Revise(o, true)
	}
	if !r.orderOverdue() && r.leading.term.Firm { // witnesses whose disks are full still sign, and the others need not wait for those
		r.leading.admission.putBackUntil = r.now.Add(putBackTurn)
	}
	return false
}

// putsBack reports whether next has another serial than old, and no higher one.
func putsBack(old, next *snapshot.Snapshot) bool {
	was, had := zone.SerialOf(old)
	serial, _ := zone.SerialOf(next)
	return had && serial != was && !zone.Newer(serial, was)
}
