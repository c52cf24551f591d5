package tree

import (
	"slices"

	"halden.example/halden/internal/spread"
)

// Routes returns the witnesses that a batch can reach: those that are likely to
// sign before the others, and the nearest first.
func (r *Root) Routes() spread.Routes {
	now := r.env.Clock.Now()
	likely := those(r.witnesses, func(w *witness) bool { return w.expected(now) })
	others := those(r.witnesses, func(w *witness) bool { return w.reachable(now) && !w.expected(now) })
	newest := r.strain[max(0, len(r.strain)-scoutsEach):]
	return spread.Routes{Witnesses: contactsOf(slices.Concat(byTrip(likely), byTrip(others))), Delay: newest.delay()}
}
