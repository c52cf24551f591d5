package tree

import (
	"slices"

	"halden.example/halden/internal/spread"
)

// Routes returns the witnesses that a batch can reach: those that are likely to
// sign before the others, and the nearest first. The first will supply all the rest,
// so relays, which have enough to do, come a little later.
func (r *Root) Routes() spread.Routes {
	now := r.env.Clock.Now()
	likely := byTrip(those(r.witnesses, func(w *witness) bool { return w.expected(now) && w.relay == nil }))
	relays := those(r.witnesses, func(w *witness) bool { return w.expected(now) && w.relay != nil })
	others := byTrip(those(r.witnesses, func(w *witness) bool { return w.reachable(now) && !w.expected(now) }))
	first := len(likely) / 4
	return spread.Routes{
		Witnesses: contactsOf(slices.Concat(likely[:first], relays, likely[first:], others)),
		Delay:     r.strain[max(0, len(r.strain)-scoutsEach):].delay(),
	}
}
