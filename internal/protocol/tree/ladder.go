package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
)

const (
	// trustAfter is how many rounds in a row the relays must report a witness on time before
	// it is left to them. So they can keep it out of one round in five at most.
	trustAfter = 4

	// overhead is what a group is allowed beyond its round trips: two syncs of a slow
	// disk, a pairing, [reportAfter], and the jitter of four hops.
	overhead = 80 * time.Millisecond

	// sweepFrom is when the leader stops waiting for relays. It is over the longest
	// healthy round, and leaves time for two asks and the holders on the worst able paths.
	sweepFrom = 600 * time.Millisecond
	// askTakes is the time for one ask, of a thin link and of the leader's thread. The first gap
	// between asks from sweepFrom on is long enough to ask everyone, and at least leastGap. Each
	// is twice the last: with 2,000 witnesses they go at 600, 800, 1,200 and 2,000 ms.
	askTakes = 100 * time.Microsecond
	leastGap = 200 * time.Millisecond

	// mostAtOnce bounds the first step to half of sweepFrom. With more, a large roster's
	// leader would be too busy asking ever to see its relays work.
	mostAtOnce = int(sweepFrom / 2 / askTakes)

	// After a round that was [round.lossy], the next is hurried: it asks again every hurryEvery up to
	// hurryUntil. Four asks that are on their way together reach 499 in 500 on the worst able paths, and
	// so save a second round trip. Slowness alone is no reason, for more asks would only add to an overload.
	hurryEvery, hurryUntil = leastGap / 2, sweepFrom / 2
)

// relayed reports whether w is left to its relays at the start of a round.
func (w *witness) relayed() bool { return w.streak >= trustAfter }

// askRelays is the start of a round. Each relay is told its group with the proposal, so
// it keeps nothing from round to round. The furthest groups go first, here and below.
func (r *Root) askRelays(o *round) {
	for _, t := range slices.Backward(o.tallies) {
		p := *o.proposal
		p.Group = t.indices
		var relays []core.Peer
		for _, c := range t.carriers {
			relays = append(relays, c.relay.Peer)
		}
		r.pacer.Send(&p, relays...)
	}
}

// climb asks those whose turn has come, as fast as the link allows, and returns when
// there will be more.
func (r *Root) climb(o *round, now time.Time) time.Time {
	next := core.Never
	for !o.superseded {
		// Whoever has waited longest goes first, or on a full link some would never be asked.
		t := o.tallies[len(o.tallies)-1]
		for _, other := range slices.Backward(o.tallies) {
			if other.askAt.Before(t.askAt) {
				t = other
			}
		}
		if next = t.askAt; now.Before(next) {
			break
		}
		if !r.pacer.Ready(pacer.Ask) {
			return r.pacer.ReadyAt(pacer.Ask)
		}
		r.ask(o, t, now)
	}
	return next
}

// ask sends the proposal straight to the members of t that are missing, and sets the
// next step of the ladder. A round that is done still takes the second step, so that
// every witness sees every statement, and can be in its full certificate. Those that
// seem dead are asked only at the third.
func (r *Root) ask(o *round, t *tally, now time.Time) {
	age := now.Sub(o.began)
	first, sweep := t.askAt.Equal(o.began) && now.Before(t.due), age >= sweepFrom && !o.done()
	var to []core.Peer
	for _, w := range t.members {
		wanted := sweep || w.Reachable(now) && !(first && (w.relayed() || len(to) >= o.early)) && !(o.done() && t.overdue)
		if wanted && w.Contact.Address != "" && !o.has(t, w.Index) {
			to = append(to, w.Peer)
			o.asks[w.Index].sent++
		}
	}
	r.pacer.Send(o.proposal, to...)
	r.counters.AskedDirectly += uint64(len(to))

	if first {
		t.askAt, o.early = t.due, o.early-len(to)
		return
	}
	if t.overdue, t.askAt = true, core.Never; !o.done() {
		next := sweepFrom
		for gap := max(leastGap, askTakes*time.Duration(len(o.witnesses))); next <= age; gap *= 2 {
			next += gap
		}
		if o.hurried && age < hurryUntil {
			next = age.Truncate(hurryEvery) + hurryEvery
		}
		t.askAt = o.began.Add(next)
	}
}

// acknowledged gives a group its whole timeout, once one of its relays has spoken.
func (t *tally) acknowledged() {
	if t.overdue || t.due.Equal(t.timeout) {
		return
	}
	if t.askAt.Equal(t.due) {
		t.askAt = t.timeout
	}
	t.due = t.timeout
}

// askAll brings the second step forward for every group that has yet to take it.
func (o *round) askAll(now time.Time) {
	for _, t := range o.tallies {
		if !t.overdue {
			t.due, t.timeout, t.askAt = now, now, now
		}
	}
}
