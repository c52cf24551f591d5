package tree

import (
	"slices"
	"time"
)

const (
	// Each round, a few witnesses are asked directly for no other reason than to
	// see how they answer. After a bad round there are enough to replace all that
	// is known.
	scoutsEach   = 8
	scoutSamples = 4 * scoutsEach

	// A scout's second answer is awaited this long, and longer if others' have been slow.
	twinsWithin = 45 * time.Millisecond
	mostCopies  = 4

	// On the way through a relay, a piece waits for a busy machine this many times.
	relayedWaits = 3
	// Beyond this delay, more messages would only slow the witnesses further.
	strainedDelay = 60 * time.Millisecond
	// Beyond this one there is no time for a relay.
	directDelay  = 250 * time.Millisecond
	longestSlack = 1600 * time.Millisecond
)

// A scout is a witness that is asked directly, and twice at once. Silence can
// mean that a witness is slow, or dead, or that a packet was lost, and only the
// last is cured by asking again. Scouts tell them apart: a slow one answers twice,
// however late, a dead one not at all, and only loss makes one answer once.
type scout struct {
	answered time.Time
	delay    time.Duration // beyond its round trip
	twice    bool
	gap      time.Duration // between its two answers
}

// A strain is some scouts that have answered. It is measured without relays, or
// stalling ones could stretch their own deadlines.
type strain []*scout

// delay is the median, which a minority of liars cannot move far.
func (s strain) delay() time.Duration {
	return newest(scoutSamples, s).percentile(50, func(s *scout) time.Duration { return s.delay })
}

// gap is how far apart a scout's two answers may be. A busy machine can keep
// the second waiting as long as the first.
func (s strain) gap() time.Duration {
	return s.percentile(90, func(s *scout) time.Duration { return s.gap })
}

func (s strain) percentile(percent int, of func(*scout) time.Duration) time.Duration {
	if len(s) < 3 {
		return 0
	}
	times := make([]time.Duration, len(s))
	for i, scout := range s {
		times[i] = of(scout)
	}
	slices.Sort(times)
	return times[len(times)*percent/100]
}

// slack is what a deadline allows beyond the round trip. When all are strained,
// relays, which have the most to do, are the slowest.
func (s strain) slack() time.Duration {
	delay := s.delay()
	return min(max(relayedWaits*(delay+max(0, delay-strainedDelay)), deadlineSlack), longestSlack)
}

// loss is the share of asks that get no answer from a witness that is there. Up
// to the few that chance would put in so small a sample, it is taken to be none,
// and beyond that it is put on the high side.
func (s strain) loss(now time.Time) float64 {
	once, all, wait := 0, 0, twinsWithin+2*s.gap()
	for _, scout := range slices.Backward(s) {
		if all < scoutSamples && now.Sub(scout.answered) > wait {
			all++
			if !scout.twice {
				once++
			}
		}
	}
	if once <= scoutSamples/8 {
		return 0
	}
	// Of those that answer at all, a share of 2p/(1+p) answers once.
	return float64(once+2) / float64(2*all-once+2)
}

// copies is how many times witnesses must be asked if loss is to take no more than
// a third of those that the round can spare.
func (r *Root) copies(o *round) int {
	if o.frugal() {
		return 1
	}
	spare := 1 - float64(r.roster.Threshold)/float64(max(o.expected, r.roster.Threshold))
	n, loss := 1, r.strain.loss(r.env.Clock.Now())
	for missed := loss; missed > spare/3 && n < mostCopies; missed *= loss {
		n++
	}
	if loss > 0 && o.slow || o.remote && o.large() {
		return max(n, mostCopies-1) // there would be no time for a second volley
	}
	return n
}

// wantsStar reports whether the witnesses are too slow, or lose too many packets,
// to be left to their relays. Two relays are no cure for loss, since only one of
// their reports can be used. Loss is easily imagined, so a round must have felt it.
func (r *Root) wantsStar(o *round) bool {
	return !o.frugal() && (o.slow || r.lastRoundWasBad() && r.copies(o) > 1)
}

// relayTrip is the median round trip to a relay. A lasting delay moves from the
// scouts' figures into this one, as witnesses measure their round trips again.
func (r *Root) relayTrip() time.Duration {
	relays := byTrip(those(r.witnesses, func(w *witness) bool { return w.relay != nil }))
	if len(relays) == 0 {
		return 0
	}
	return relays[len(relays)/2].trip()
}

func (r *Root) lastRoundWasBad() bool {
	last := len(r.rounds) - 1
	return last >= 0 && (r.rounds[last].dragging || r.rounds[last].star)
}

func (o *round) strained() bool { return max(o.delay, o.strain.delay()) > strainedDelay }

// troubled reports whether this is no time to rebuild the tree: the witnesses are
// slow, or are working off the statements of an outage.
func (r *Root) troubled(now time.Time) bool {
	return r.strain.delay() > strainedDelay || now.Sub(r.restampedAt) < 2*roundLasts
}

// drawScouts chooses the scouts of the next round.
func (r *Root) drawScouts(now time.Time) map[*witness]*scout {
	n := scoutsEach
	if r.lastRoundWasBad() {
		n = scoutSamples
	}
	scouts := map[*witness]*scout{}
	for range min(n, len(r.witnesses)/smallestGroup) {
		if w := r.witnesses[r.env.Rand.IntN(len(r.witnesses))]; w.expected(now) {
			scouts[w] = new(scout)
		}
	}
	return scouts
}

// noteAnswer learns from a piece that w has sent, if w is a scout.
func (r *Root) noteAnswer(o *round, w *witness) {
	switch s, now := o.scouts[w], r.env.Clock.Now(); {
	case s == nil:
	case s.answered.IsZero():
		s.answered, s.delay = now, now.Sub(o.began)-w.trip()
		o.strain = append(o.strain, s)
		if !o.star {
			o.excuse, o.wakeAt = max(0, o.strain.slack()-o.slack), now
		}
		r.strain = newest(2*scoutSamples, append(r.strain, s))
	case !s.twice:
		s.twice, s.gap = true, min(now.Sub(s.answered), s.delay+deadlineSlack)
	}
}

// newest returns the last n samples, or all if there are fewer.
func newest[S ~[]E, E any](n int, samples S) S { return samples[max(0, len(samples)-n):] }
