package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// Rounds and lodgings need no direct path to most witnesses, and so a claim must not. Witnesses that have answered take it to the rest.
const (
	// carryAfter lets a replica that has such paths go first.
	carryAfter, carryEvery = 3 * time.Second, time.Second
	perCourier             = 8
)

// carrying is a claim's progress with that.
type carrying struct {
	carryAt time.Time
	awaited map[errand]bool
	carried map[int]bool // the witnesses whose answers have come that way
}

// An errand is one answer that a courier is to bring.
type errand struct {
	courier core.Peer
	witness int
}

// sendCouriers draws others each time, since any may lie. While another replica publishes, it sends none.
func (r *Replica) sendCouriers(c *claiming) {
	if r.now.Sub(c.Began) < carryAfter || r.now.Before(c.carryAt) || !r.standsStill(stillFor) || !r.pacer.Ready(pacer.Change) {
		return
	}
	var couriers, silent []int
	for i := range c.Roster.Witnesses {
		if !c.Answered.Has(i) && !c.Refused.Has(i) {
			silent = append(silent, i)
		} else if !c.carried[i] {
			couriers = append(couriers, i)
		}
	}
	if c.carryAt = r.now.Add(carryEvery); len(couriers)*perCourier < len(silent) {
		return
	}
	if c.awaited == nil {
		c.awaited, c.carried = map[errand]bool{}, map[int]bool{}
	} else if len(c.awaited) > perCourier*len(c.Roster.Witnesses) {
		clear(c.awaited) // an outage may last for days
	}
	for to := range slices.Chunk(silent, perCourier) {
		courier := core.Witness(c.Roster, couriers[r.env.Rand.IntN(len(couriers))])
		for _, i := range to {
			c.awaited[errand{courier, i}] = true
		}
		r.pacer.Send(&wire.PassClaim{Claim: c.question, To: to}, courier)
	}
}

// onPledged checks one signature for each answer that the claim has asked of that courier, and no other.
func (r *Replica) onPledged(courier core.Peer, m *wire.Pledged) {
	c, e := r.claim, errand{courier, m.Witness}
	if c == nil || !c.awaited[e] {
		return
	}
	delete(c.awaited, e)
	if !r.env.Work.Verify(c.Roster.Witnesses[m.Witness].TransportKey, m.Signed(c.Roster, &c.question), m.Signature[:]) {
		return
	}
	maker := core.Witness(c.Roster, m.Witness)
	if c.carried[m.Witness] = true; m.Outbid.Ballot.IsOld() {
		r.onPromise(maker, &m.Promise)
	} else {
		r.onOutbid(maker, m.Outbid)
	}
}
