package authority

import (
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/snapshot"
)

// The order for the highest serial ([fsm.Serial]) has one invariant: a serial is never put back until the
// witnesses hold the one that it replaces. So no loss of disks lets an old version undo the change that took it back.

const (
	serialVersion = 7 // the first version of the protocol whose replicas can read that order
	// A put-back is offered again within putBackTurn, or has been given up.
	putBackTurn = time.Second
)

var errOldReplica = fmt.Errorf("%w: the highest serial can be kept only once every replica is upgraded", ErrUnavailable)

// Leads reports whether this replica is the leader.
func (r *Replica) Leads() bool { return r.leading != nil }

// Serial is for after [Replica.CatchUp]. It returns the order for the highest serial.
func (r *Replica) Serial() fsm.Serial { return r.state.Serial }

// SetHighestSerial makes that serial count as the highest so far, whatever came before. It is an [order].
func (r *Replica) SetHighestSerial(highest uint32, done func(error)) {
	r.orderSerial(order{
		cancels: true,
		judge:   func() error { return waitUntil(r.state.Serial.Given && r.state.Serial.Highest == highest) },
		entry: func(revision uint64) fsm.Entry {
			return &fsm.SetSerial{Revision: revision, Serial: fsm.Serial{Given: true, Highest: highest, AsOf: r.head.Number, Resets: r.state.Serial.Resets + 1}}
		},
	}, done)
}

// NoteSerial replaces the order with what the log has added to it, unless it is no longer old. It is an [order].
func (r *Replica) NoteSerial(old, next fsm.Serial, done func(error)) {
	if r.state.Serial != old {
		done(errOvertaken)
		return
	}
	r.orderSerial(order{
		judge: func() error { return waitUntil(r.state.Serial == next) },
		entry: func(revision uint64) fsm.Entry { return &fsm.SetSerial{Revision: revision, Serial: next} },
	}, done)
}

func (r *Replica) orderSerial(o order, done func(error)) {
	if r.anyRunsVersion6() {
		done(errOldReplica)
		return
	}
	r.order(o, done)
}

// anyRunsVersion6 reports whether a replica is known to run a release that would stop at the orders of version 7.
func (r *Replica) anyRunsVersion6() bool {
	return slices.ContainsFunc(r.others, func(p core.Peer) bool {
		version := r.log.ReleaseOf(p).Version
		return version != 0 && version < serialVersion
	})
}

// MayFollow has a change that puts the serial back wait for its order, which it proposes.
// Other changes wait meanwhile, or they would raise the serial past each order.
func (r gated) MayFollow(old, next *snapshot.Snapshot) bool {
	if !putsBack(old, next) {
		return !r.now.Before(r.leading.putBackUntil)
	}
	if r.anyRunsVersion6() || r.mayLackOrders() {
		return false
	}
	was, _ := serialOf(old)
	kept := r.state.Serial
	covered := kept.Given && !zone.Newer(was, kept.Highest)
	if covered && r.escrowed(r.approvedAt(), cosign.Digest{}) {
		r.leading.putBackUntil = time.Time{}
		return true
	}
	if !covered {
		e := &fsm.SetSerial{Revision: r.state.Revision, Serial: fsm.Serial{Given: true, Highest: was, AsOf: kept.AsOf, Resets: kept.Resets}}
		r.proposeOnce(fsm.Encode(e), e)
	}
	if !r.orderOverdue() { // witnesses whose disks are full still sign, and the others need not wait for those
		r.leading.putBackUntil = r.now.Add(putBackTurn)
	}
	return false
}

// putsBack reports whether next has another serial than old, and no higher one.
func putsBack(old, next *snapshot.Snapshot) bool {
	was, had := serialOf(old)
	serial, _ := serialOf(next)
	return had && serial != was && !zone.Newer(serial, was)
}

// serialOf returns the serial of s, if that is a zone.
func serialOf(s *snapshot.Snapshot) (uint32, bool) {
	apex := zone.FindApex(s)
	if soa := zone.SOA(apex, s.Lookup(apex)); soa != nil {
		return soa.Serial, true
	}
	return 0, false
}
