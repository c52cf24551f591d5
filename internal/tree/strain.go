package tree

import (
	"slices"
	"time"
)

const (
	// Each round, this many witnesses are asked directly for no other reason than
	// to see how long an answer takes.
	scoutsEach   = 8
	scoutSamples = 3 * scoutsEach

	longestSlack = 1200 * time.Millisecond
)

// A strain is how long witnesses have lately taken to answer, beyond their round
// trips. When all are slow, because of a large statement or busy machines, going
// around their relays would only give them more to do.
//
// It is measured without relays, or stalling ones could stretch their own
// deadlines, and by the median, which a minority of liars cannot move far.
type strain struct {
	samples []time.Duration
}

func (s *strain) note(delay time.Duration) {
	s.samples = append(s.samples[max(0, len(s.samples)+1-scoutSamples):], delay)
}

// slack is what a deadline allows beyond the round trip. On the way through a
// relay, a piece waits for a busy machine three times.
func (s *strain) slack() time.Duration {
	if len(s.samples) < scoutsEach {
		return deadlineSlack
	}
	return slackFor(s.samples)
}

func slackFor(delays []time.Duration) time.Duration {
	median := slices.Sorted(slices.Values(delays))[len(delays)/2]
	return min(max(3*median, deadlineSlack), longestSlack)
}

// excuse is how much more slack the round's own scouts show that it needs.
func (o *round) excuse() time.Duration {
	if len(o.delays) < 3 {
		return 0
	}
	return max(0, slackFor(o.delays)-o.slack)
}

// strained reports whether witnesses are so slow that more messages would only
// slow them further. Relays, which have the most to do, then get more leeway.
func (o *round) strained() bool { return o.slack+o.excuse() > 2*deadlineSlack }

// troubled reports whether this is no time to rebuild the tree: the witnesses are
// slow, or are working off the statements of an outage.
func (r *Root) troubled(now time.Time) bool {
	return r.strain.slack() > 2*deadlineSlack || now.Sub(r.restampedAt) < 2*roundLasts
}

// scouts draws the witnesses whose answers will be timed in the next round.
func (r *Root) scouts(now time.Time) []*witness {
	var scouts []*witness
	for range min(scoutsEach, len(r.witnesses)/smallestGroup) {
		if w := r.witnesses[r.env.Rand.IntN(len(r.witnesses))]; w.expected(now) && !slices.Contains(scouts, w) {
			scouts = append(scouts, w)
		}
	}
	return scouts
}
