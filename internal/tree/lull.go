package tree

import "time"

// burstFactor is how much faster than usual pieces may come, when they have been held up.
const burstFactor = 4

// Lull returns until when reports will keep coming, but none is likely to end a round.
// That is for most of the time that the quickest of the last rounds took, and then
// again while those come in that were not needed. In any trouble there is no lull.
func (r *Root) Lull() time.Time {
	if len(r.rounds) < 2 {
		return time.Time{}
	}
	last, quickest := r.rounds[len(r.rounds)-1], roundLasts
	for _, o := range r.rounds {
		switch {
		case o.took > 0:
			quickest = min(quickest, o.took)
		case o != last:
			return time.Time{}
		}
	}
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
