package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
)

const (
	// trustAfter is how many rounds in a row the relays must report a witness on time, once they have
	// failed it, before it is left to them again. So they can keep it out of one round in five at most.
	trustAfter = 4

	// overhead is what a group is allowed beyond its round trips: two syncs of a slow
	// disk, a pairing, [reportAfter], and the jitter of four hops.
	overhead = 80 * time.Millisecond

	// relayAdds is what the way by a relay usually takes beyond the direct one: a detour, [reportAfter] and a pairing.
	relayAdds = 30 * time.Millisecond

	// sweepFrom is when the leader stops waiting for relays. It is over the longest
	// healthy round, and leaves time for two asks and the holders on the worst able paths.
	sweepFrom = 600 * time.Millisecond
	// askTakes is the time for one ask, of a thin link and of the leader's thread. The first gap
	// between asks from sweepFrom on is long enough to ask everyone, and at least leastGap. Each
	// is twice the last: with 2,000 witnesses they go at 600, 800, 1,200 and 2,000 ms.
	askTakes = 100 * time.Microsecond
	leastGap = 200 * time.Millisecond

	// In a roster of over mostAtOnce, only that many are asked before sweepFrom, which takes half of
	// that time. With more, the leader would be too busy asking ever to see its relays work.
	mostAtOnce = int(sweepFrom / 2 / askTakes)

	// After a round that was [round.lossy], the next is hurried: it asks again every hurryEvery up to
	// hurryUntil. Four asks that are on their way together reach 499 in 500 on the worst able paths, and
	// so save a second round trip. Slowness alone is no reason, for more asks would only add to an overload.
	hurryEvery, hurryUntil = leastGap / 2, sweepFrom / 2
)

// A step is one rung of the ladder. A group takes them in this order.
type step int

const (
	atOnce  step = iota // the first: those who are not left to the relays
	whenDue             // the second: all but those that seem dead
	hurry               // the second again, in a hurried round
	sweep               // the third: everyone, again and again
	noStep              // the round is done, and the group has taken the second
)

// calls reports whether w is asked at that step, if it is missing.
func (o *round) calls(s step, w *witness, now time.Time) bool {
	switch s {
	case atOnce:
		return (w.Reachable(now) || o.triesAbsent && w.WorthATry(now)) && !o.relayed.Has(w.Index)
	case whenDue, hurry:
		return w.Reachable(now)
	case sweep:
		return w.Contact.Address != ""
	}
	return false
}

// edge returns those of a large roster with whose pieces a healthy round ends. To ask them at once saves two hops and a relay's wait.
// They are a tenth, or up to a third if so many are about equally far: the round would wait for any that a relay brings.
func (r *Root) edge() []int {
	n, threshold := len(r.witnesses), r.roster.Threshold
	if threshold <= longInspection || n > mostAtOnce {
		return nil
	}
	near, trip := r.Quickest(threshold + n/50)
	first := min(len(near), threshold-4*n/50)
	for first > 0 && len(near)-first < n/3 && r.witnesses[near[first-1]].plannedTrip+relayAdds > trip {
		first--
	}
	return near[first:]
}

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

// leaveRelaysOut is for starved witnesses. By a relay, a piece would wait in three queues, and each member would be sent three proposals.
// The changes are left out too: a witness reads the draft before the proposal, and fetches them if it has lost that.
func (o *round) leaveRelaysOut(gap time.Duration) {
	bare := *o.proposal
	bare.Changes = nil
	o.proposal = &bare
	o.starved = true
	o.judged = true
	o.hurried = false
	o.sweepAt = o.began.Add(gap)
	o.couriersAt = o.sweepAt
	o.reportedAt = time.Time{}
	for _, t := range o.tallies {
		t.carriers = nil
		t.step = sweep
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
		next = t.askAt
		if now.Before(next) {
			break
		}
		if at, ready := r.pacer.AskAt(pacer.Ask); !ready {
			return at
		}
		r.ask(o, t, now)
	}
	return next
}

// ask takes t's next step: it sends the proposal straight to the missing members that the step is for.
func (r *Root) ask(o *round, t *tally, now time.Time) {
	step, age := o.stepOf(t, now), now.Sub(o.began)
	if len(o.witnesses) > mostAtOnce && o.asked >= mostAtOnce && now.Before(o.sweepAt) && !o.starved {
		t.step, t.askAt = max(step, whenDue), o.sweepAt
		return
	}
	var to []core.Peer
	gap := r.pacer.RepeatGap()
	for _, w := range t.members {
		asks := &o.asks[w.Index]
		if o.calls(step, w, now) && !o.has(t, w.Index) && now.Sub(asks.last) >= gap {
			to = append(to, w.Peer)
			asks.sent++
			asks.last = now
		}
	}
	r.pacer.Ask(o.proposal, to...)
	o.asked += len(to)
	r.counters.AskedDirectly += uint64(len(to))

	switch {
	case step == atOnce:
		t.step, t.askAt = whenDue, t.due
	case o.done():
		t.step, t.askAt = noStep, core.Never
	case o.hurried && age < hurryUntil:
		t.step, t.askAt = hurry, o.began.Add(age.Truncate(hurryEvery)+hurryEvery)
	default:
		t.step, t.askAt = sweep, o.sweepAt.Add(nextSweep(now.Sub(o.sweepAt)+sweepFrom, len(o.witnesses))-sweepFrom)
	}
}

// stepOf returns the step that t takes now. One that has waited for the link skips ahead.
// A round that is done still takes the second step, so that every witness sees every
// statement, and can be in its full certificate.
func (o *round) stepOf(t *tally, now time.Time) step {
	switch {
	case o.done() && t.step > whenDue:
		return noStep
	case !o.done() && !now.Before(o.sweepAt):
		return sweep
	case t.step == atOnce && !now.Before(t.due):
		return whenDue
	}
	return t.step
}

// nextSweep returns the age of a round of n witnesses at its first sweep after the given age.
func nextSweep(age time.Duration, n int) time.Duration {
	next := sweepFrom
	for gap := max(leastGap, askTakes*time.Duration(n)); next <= age; gap *= 2 {
		next += gap
	}
	return next
}

// acknowledged gives a group its whole timeout, once one of its relays has spoken.
func (t *tally) acknowledged() {
	t.due = t.timeout
	if t.step == whenDue {
		t.askAt = t.due
	}
}

// watchRelays has everyone asked if all the relays have fallen silent while a group is overdue, as when they
// have died in the round. That is known long before the far groups are due. It returns when to look again.
func (o *round) watchRelays(now time.Time) time.Time {
	if o.reportedAt.IsZero() || o.done() {
		return core.Never
	}
	overdueAt := core.Never
	for _, t := range o.tallies {
		if 2*t.count < t.expected {
			overdueAt = core.Earliest(overdueAt, t.doneBy)
		}
	}
	if silentAt := o.reportedAt.Add(overhead); now.Before(silentAt) {
		return silentAt
	}
	if now.Before(overdueAt) {
		return overdueAt
	}
	o.reportedAt = time.Time{}
	for _, t := range o.tallies {
		if t.step <= whenDue { // it keeps its timeout, or liars in a near group could have every far relay judged late
			t.step, t.askAt = whenDue, now
		}
	}
	return core.Never
}

// askAll brings the second step forward for every group that has yet to take it.
func (o *round) askAll(now time.Time) {
	for _, t := range o.tallies {
		if t.step <= whenDue {
			t.step = whenDue
			t.askAt = now
			t.timeout = now
		}
	}
}
