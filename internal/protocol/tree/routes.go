package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/spread"
)

// One witness in so many is offered a batch ahead of the relays.
const firstOneIn = 12

// Routes returns the witnesses that a batch can reach, in the order in which to offer it.
// A few of the nearest come first, and will supply all the rest. Relays have enough to do
// without that. Then come those that a round needs, from the furthest inwards, since
// the furthest take longest.
func (r *Root) Routes() spread.Routes {
	now := r.env.Clock.Now()
	likely := byTrip(those(r.witnesses, func(w *witness) bool { return w.expected(now) && w.relay == nil }))
	relays := those(r.witnesses, func(w *witness) bool { return w.expected(now) && w.relay != nil })
	others := byTrip(those(r.witnesses, func(w *witness) bool { return w.reachable(now) && !w.expected(now) }))
	first := len(likely) / firstOneIn
	needed := min(len(likely), r.roster.Threshold*9/8) // with some to spare
	slices.Reverse(likely[first:max(first, needed)])
	return spread.Routes{
		Witnesses: contactsOf(slices.Concat(likely[:first], relays, likely[first:], others)),
		Delay:     max(newest(scoutsEach, r.strain).delay(), r.roundsDelay(now)),
	}
}

// Rounds that began this long before the newest still show the present.
const presentLasts = 1500 * time.Millisecond

// roundsDelay is the delay that the lengths of the latest rounds imply. Scouts can miss it:
// they are asked before the round has made anyone busy, and those that have answered so far
// are the quick ones.
func (r *Root) roundsDelay(now time.Time) time.Duration {
	var late, rounds time.Duration
	for _, o := range r.presentRounds() {
		length := o.took
		if !o.done {
			length = now.Sub(o.began)
		}
		if over := length - (o.usual - o.slack); o.done || over > 0 {
			late, rounds = late+max(over, 0), rounds+1
		}
	}
	return late / max(rounds, 1) / relayedWaits
}

func (r *Root) presentRounds() []*round {
	rounds := r.rounds
	for len(rounds) > 0 && rounds[len(rounds)-1].began.Sub(rounds[0].began) > presentLasts {
		rounds = rounds[1:]
	}
	return rounds
}

// roundComesFirst is how long a round can keep offers back. One that takes longer
// may be waiting for the batch.
const roundComesFirst = 350 * time.Millisecond

// BusyFor returns for how much longer, at most, the newest round should be left to itself.
// An offer gives a witness several contacts to check.
func (r *Root) BusyFor() time.Duration {
	if len(r.rounds) < 2 {
		return 0
	}
	before, o := r.rounds[len(r.rounds)-2], r.rounds[len(r.rounds)-1]
	if o.done || o.began.Sub(before.began) < 2*roundComesFirst {
		return 0 // where rounds follow so closely, there may be no better time
	}
	return max(0, o.began.Add(roundComesFirst).Sub(r.env.Clock.Now()))
}
