package canvass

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
	awaited map[courierTask]bool
	carried map[int]bool // the witnesses whose answers have come that way
}

// A courierTask is one answer that a courier is to bring.
type courierTask struct {
	courier core.Peer
	witness int
}

// CouriersAreDue reports whether it is time for [Canvass.SendCouriers].
func (c *Canvass) CouriersAreDue(now time.Time) bool {
	return now.Sub(c.Began) >= carryAfter && !now.Before(c.carryAt)
}

// ByCouriers reports whether any answer has come that way.
func (c *Canvass) ByCouriers() bool { return len(c.carried) > 0 }

// SendCouriers draws others each time, since any may lie.
func (c *Canvass) SendCouriers(now time.Time) {
	if !c.config.Pacer.Ready(pacer.Change) {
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
	c.carryAt = now.Add(carryEvery)
	if len(couriers)*perCourier < len(silent) {
		return
	}
	if c.awaited == nil {
		c.awaited, c.carried = map[courierTask]bool{}, map[int]bool{}
	} else if len(c.awaited) > perCourier*len(c.Roster.Witnesses) {
		clear(c.awaited) // an outage may last for days
	}
	for to := range slices.Chunk(silent, perCourier) {
		courier := core.Witness(c.Roster, couriers[c.config.Env.Rand.IntN(len(couriers))])
		for _, i := range to {
			c.awaited[courierTask{courier, i}] = true
		}
		c.config.Pacer.Send(&wire.PassClaim{Claim: c.question, To: to}, courier)
	}
}

// AdmitPledge reports whether m is a witness's own answer. It checks one signature for each that the claim has asked of that courier, and no other.
func (c *Canvass) AdmitPledge(courier core.Peer, m *wire.Pledged) bool {
	task := courierTask{courier, m.Witness}
	if !c.awaited[task] {
		return false
	}
	delete(c.awaited, task)
	if !c.config.Env.Work.Verify(c.Roster.Witnesses[m.Witness].TransportKey, m.Signed(c.Roster, &c.question), m.Signature[:]) {
		return false
	}
	c.carried[m.Witness] = true
	return true
}
