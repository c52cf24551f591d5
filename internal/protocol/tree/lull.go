package tree

import (
	"slices"
	"time"
)

// burstFactor is how much faster than usual pieces may come, when they have been held up.
const burstFactor = 4

// Lull returns until when reports will keep coming, but none is likely to end a round.
// That is for most of the time that the quickest of the last rounds took, and then
// again while those come in that were not needed. In any trouble there is no lull.
func (r *Root) Lull() time.Time {
	n := len(r.rounds)
	if n < 2 || slices.ContainsFunc(r.rounds[:n-1], func(o *round) bool { return o.took == 0 }) {
		return time.Time{}
	}
	last, quickest := r.rounds[n-1], r.quickest()
	switch {
	case last.large() || last.star || last.alarmed || last.dragging:
		return time.Time{}
	case last.done:
		return last.began.Add(2 * last.took)
	}
	// A round that is slower than that cannot end before the pieces that it lacks have come.
	lacking := time.Duration(r.roster.Threshold - last.count)
	soonest := last.grewAt.Add(quickest * lacking / time.Duration(r.roster.Threshold) / burstFactor)
	return latest(last.began.Add(quickest*9/10), soonest)
}
