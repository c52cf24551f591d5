package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A cut can part the leader from some witnesses and from their relays too, and new relays serve only the next
// stamp. So in a round that has stalled, a courier asks each group's missing members. That is a
// witness which has answered, and is sent the proposal as a relay would be, for that round alone.

// couriersAfter is how long no new piece must have come. While pieces come, however
// slowly, the trouble is no cut, and couriers would only add to an overload.
const couriersAfter = 400 * time.Millisecond

// A courier is one witness's errand to the members of a group that were missing.
type courier struct {
	to     *tally // that group, or nil once it has lied
	report *part  // its largest, or nil
}

// sendCouriers does so if it is time, and returns when to look again. They get
// as long as relays do, and then others are sent, since any may lie.
func (r *Root) sendCouriers(o *round, now time.Time) time.Time {
	switch {
	case o.done() || o.superseded:
		return core.Never
	case now.Before(o.couriersAt):
		return o.couriersAt
	case !r.pacer.Ready(pacer.Ask):
		return r.pacer.ReadyAt(pacer.Ask)
	}
	free := r.best(len(o.tallies), now, func(w *witness) bool {
		return o.pieces[w.Index] != nil && !w.distrust.holds(now) && !o.isRelay(w) && o.couriers[w.Index] == nil
	})
	for _, t := range o.tallies {
		p := *o.proposal
		p.Group = slices.DeleteFunc(slices.Clone(t.indices), func(i int) bool { return o.has(t, i) })
		if len(p.Group) > 0 && len(free) > 0 {
			c := &courier{to: t}
			o.couriers[free[0].Index], t.couriers = c, append(t.couriers, c)
			r.pacer.Send(&p, free[0].Peer)
			free = free[1:]
		}
	}
	o.couriersAt = now.Add(sweepFrom)
	return o.couriersAt
}

// isRelay reports whether w was one when the round began. A witness carries a round to one group only.
func (o *round) isRelay(w *witness) bool {
	return slices.ContainsFunc(o.tallies, func(t *tally) bool {
		return slices.ContainsFunc(t.carriers, func(c *carrier) bool { return c.relay == w })
	})
}

// putOffCouriers is for each new piece.
func (o *round) putOffCouriers(now time.Time) {
	if at := now.Add(couriersAfter); at.After(o.couriersAt) {
		o.couriersAt = at
	}
}

func (c *courier) hear(from int, m *wire.Report) {
	if c.to != nil && len(m.Signers) > c.report.size() && ascendingWithin(m.Signers, c.to.indices) {
		c.report = &part{from: from, signers: m.Signers, signature: m.Signature}
	}
}

// inspectCouriers verifies the largest report from each group's couriers that shares no signer with what the leader has.
// It waits until those would bring so many, since a report that has been added cannot give way to a larger one.
func (r *Root) inspectCouriers(o *round, wanted int, now time.Time) {
	var reports []*part
	for _, t := range o.tallies {
		var best *part
		for _, c := range t.couriers {
			if c.report.size() > best.size() && !slices.ContainsFunc(c.report.signers, func(i int) bool { return o.has(t, i) }) {
				best = c.report
			}
		}
		if best != nil {
			reports, wanted = append(reports, best), wanted-best.size()
		}
	}
	if wanted > 0 {
		return
	}
	for _, p := range o.inspection.addSingly(reports) {
		r.blame(o, p, now)
		*o.couriers[p.from] = courier{} // it is heard no more
	}
}
