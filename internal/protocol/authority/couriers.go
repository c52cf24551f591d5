package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A round needs no direct path from the leader to most witnesses, and so a lodging must not. If one
// stalls, keepers become couriers: each passes the draft on to a few who are silent, and brings back their signed answers.
const (
	// couriersAfter is how long no new keeper must have answered. While answers come, however
	// slowly, the trouble is no cut, and couriers would only add to an overload.
	couriersAfter = 400 * time.Millisecond
	// A courier has perCourier witnesses. Each ask takes other couriers, since any may lie.
	perCourier = 8
)

// An errand is one answer that a courier is to bring. Both are indices in the roster.
type errand struct{ courier, keeper int }

func (r *Replica) sendCouriers(o *lodging) {
	var couriers, silent []int
	for _, i := range o.panel {
		if o.keepers.Has(i) {
			couriers = append(couriers, i)
		} else {
			silent = append(silent, i)
		}
	}
	if len(couriers) == 0 {
		return
	}
	if o.carried == nil || o.asked%asksPerPanel == 0 {
		o.carried = map[errand]bool{}
	}
	for to := range slices.Chunk(silent, perCourier) {
		courier := couriers[o.couriers%len(couriers)]
		o.couriers++
		for _, i := range to {
			o.carried[errand{courier, i}] = true
		}
		r.pacer.Send(&wire.PassOn{Draft: o.Draft, To: to}, core.Witness(r.head.Roster, courier))
	}
}

// onKept checks one signature for each answer that it has asked of that courier, and no other.
func (r *Replica) onKept(from core.Peer, m *wire.Kept) {
	roster := r.head.Roster
	courier, listed := roster.Index(string(from))
	if r.leading == nil || !listed {
		return
	}
	for _, o := range r.leading.lodgings {
		if e := (errand{courier, m.Keeper}); o.number == m.Number && o.number > r.head.Number && o.Tag() == m.Tag && o.carried[e] {
			delete(o.carried, e)
			if !o.done && !o.keepers.Has(m.Keeper) && r.env.Work.Verify(roster.Witnesses[m.Keeper].TransportKey, m.Signed(&o.Draft), m.Signature[:]) {
				o.hear(m.Keeper, &m.Lodged, r.leading.term)
			}
		}
	}
}
