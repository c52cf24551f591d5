package tree

import (
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A relay that works is exchanged only for one that is this much nearer.
const worthExchanging = 12 * time.Millisecond

// cost is what having w as a relay would add to a round, with a price on a bad record.
func (w *witness) cost(now time.Time) time.Duration {
	cost := w.trip()
	if !w.failed.IsZero() && now.Sub(w.failed) < relayRestsFor || w.misses > 0 {
		cost += longestRoundTrip
	}
	if w.shunned(now) {
		cost += 2 * longestRoundTrip
	}
	return cost
}

// standIns lists who could become relays, best first.
func (r *Root) standIns(now time.Time) []*witness {
	// Sorting plain numbers, each a cost and then an index, is much the quickest.
	n, ranks := int64(len(r.witnesses)), make([]int64, 0, len(r.witnesses))
	for i, w := range r.witnesses {
		if w.relay == nil && w.expected(now) {
			ranks = append(ranks, int64(w.cost(now))*n+int64(i))
		}
	}
	slices.Sort(ranks)
	free := make([]*witness, len(ranks))
	for i, rank := range ranks {
		free[i] = r.witnesses[rank%n]
	}
	return free
}

// staff relieves the relays that have failed, and appoints others. The distant
// groups decide when a round ends, so they choose first.
func (r *Root) staff(now time.Time) {
	var standIns []*witness
	for _, g := range slices.Backward(r.groups) {
		for _, y := range slices.Clone(g.relays) {
			if y.strikes >= enoughStrikes || len(g.members) == 0 {
				r.dismiss(y, now)
			}
		}
		for len(g.relays) < r.shape.relays() && len(g.members) > 0 {
			if standIns == nil {
				standIns = r.standIns(now)
			}
			if len(standIns) == 0 {
				break
			}
			r.appoint(standIns[0], g)
			standIns = standIns[1:]
		}
		for _, y := range g.relays {
			r.brief(y, now)
		}
	}
}

// exchangeOne lets the tree drift back to the best relays after a failure, one
// at a time, and only where another relay covers the gap.
func (r *Root) exchangeOne(now time.Time) {
	var worst *relay
	var best *witness
	least := time.Duration(math.MaxInt64)
	for _, w := range r.witnesses {
		switch y := w.relay; {
		case y == nil && w.trip() < least && w.expected(now) && w.cost(now) < least:
			best, least = w, w.cost(now)
		case y != nil && (worst == nil || w.trip() > worst.trip()) && !slices.ContainsFunc(y.carries.relays, func(y *relay) bool { return !y.proven }):
			worst = y
		}
	}
	if worst != nil && best != nil && least+worthExchanging < worst.trip() {
		r.relieve(worst)
		r.appoint(best, worst.carries)
	}
}

func (r *Root) appoint(w *witness, g *group) *relay {
	w.relay = &relay{witness: w, carries: g}
	g.relays = append(g.relays, w.relay)
	r.version++
	g.staffed = r.version
	return w.relay
}

// dismiss relieves a relay that has failed.
func (r *Root) dismiss(y *relay, now time.Time) {
	y.failed = now
	r.counters.RelaysRelieved++
	r.relieve(y)
}

func (r *Root) relieve(y *relay) {
	y.carries.relays = slices.DeleteFunc(y.carries.relays, func(other *relay) bool { return other == y })
	y.witness.relay = nil
	r.env.Net.Send(&wire.Assign{}, y.peer)
}

// brief makes sure that a relay knows the members of its group.
func (r *Root) brief(y *relay, now time.Time) {
	g := y.carries
	overdue := y.confirmed != y.sent && now.Sub(y.sentAt) > assignAgainIn+y.trip()
	if overdue && r.troubled(now) {
		y.strikes += lateStrikes
	} else if overdue {
		y.strikes += missedStrikes
	}
	if overdue || y.sent != g.version {
		y.sent, y.sentAt = g.version, now
		r.env.Net.Send(&wire.Assign{Version: g.version, Members: contactsOf(g.members)}, y.peer)
	}
}
