package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/peers"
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

// Orders and batches take no courier. So a leader that needs them pauses now and then, if a replica is out of touch which may not:
// that one claims only while the log stands still.
const pauseFor, pauseEvery = 4 * time.Second, time.Minute

// needsCouriers reports whether this replica leads by their help.
func (r *Replica) needsCouriers() bool { return r.leading != nil && r.leading.term.ByCouriers }

// mayBeOutdone reports whether this replica hears too few witnesses directly, and cannot ask every other whether it does better.
func (r *Replica) mayBeOutdone() bool {
	p, inTouch := &r.poll, r.inTouch()
	if len(inTouch) == len(r.others) {
		return false
	}
	// With no answers at all it may be an outage, unless another replica has them.
	known := p.earlier > 0 || p.repeats && slices.ContainsFunc(inTouch, func(n peers.Neighbour) bool { return n.Answers >= p.enough })
	return r.needsCouriers() || known && p.answers() < p.enough
}

// leaderMayBeOutdone is that of the leader. Its standbys then poll, so that they know their own reach before they stand.
func (r *Replica) leaderMayBeOutdone() bool {
	n, inTouch := r.peers.Last(r.leader())
	return inTouch && !n.Greeted && len(r.inTouch()) < len(r.others)
}

// tendPause is one of a leader's chores.
func (r *Replica) tendPause() {
	g := r.leading
	waits := slices.ContainsFunc(r.backlog.Waiting(), (*intake.Change).IsBatch) ||
		!g.book.isSafe() && slices.ContainsFunc(g.verdicts.debts, func(d *debt) bool { return d.version > g.book.safe })
	switch {
	case !waits || !r.mayBeOutdone() || r.stalledFor() > restampEvery:
		g.wantingSince = time.Time{}
	case g.wantingSince.IsZero():
		g.wantingSince = r.now
	case r.now.Sub(g.wantingSince) > EscrowTimeout && r.now.Sub(g.pausedAt) > pauseEvery:
		r.env.Log.Warn("this replica pauses the log, because it hears too few witnesses for an order or a large change, and one that is out of touch may do better")
		g.pausedAt = r.now
	}
}

// pauses reports whether the leader drafts nothing just now.
func (r *Replica) pauses() bool { return r.now.Sub(r.leading.pausedAt) < pauseFor && r.mayBeOutdone() }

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
