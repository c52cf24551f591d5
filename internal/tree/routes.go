package tree

import (
	"slices"
	"time"

	"halden.example/halden/internal/spread"
)

// strainedAbove is the delay beyond which a batch must make way for the ticks.
const strainedAbove = 150 * time.Millisecond

// Routes returns the witnesses that a batch can reach: those that are likely to
// sign before the others, and the nearest first.
func (r *Root) Routes() spread.Routes {
	now := r.env.Clock.Now()
	likely := those(r.witnesses, func(w *witness) bool { return w.expected(now) })
	others := those(r.witnesses, func(w *witness) bool { return w.reachable(now) && !w.expected(now) })
	return spread.Routes{
		Witnesses: contactsOf(slices.Concat(byTrip(likely), byTrip(others))),
		Strained:  r.strain.delay() > strainedAbove,
	}
}
