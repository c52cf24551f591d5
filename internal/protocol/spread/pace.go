package spread

import (
	"slices"
	"time"
)

const (
	// How many may be fetching at once: this share of the witnesses, or in a small network
	// all. Once they are slower to sign than strainedAbove it is fewer, the slower they
	// are: the ticks come first.
	atOncePercent  = 45
	smallNetwork   = 400
	strainedAtOnce = 320
	strainedAbove  = 120 * time.Millisecond

	// Work that has been handed out shows in the delay only seconds later. So once the strain
	// has passed, the number grows by no more than half in this time.
	easesEvery = 900 * time.Millisecond
)

// A pace is how many witnesses may be fetching at once. It is one for all batches, since
// one often follows another, whose last takers are then still at work.
type pace struct {
	atOnce int
	setAt  time.Time
}

func (p *pace) adjust(routes Routes, now time.Time) {
	most := max(smallNetwork, len(routes.Witnesses)*atOncePercent/100)
	switch since := now.Sub(p.setAt); {
	case since > abandonedAfter && routes.Delay <= 2*strainedAbove:
		p.atOnce = most // one slow round is no reason for a slow start, which costs seconds
	case routes.Delay > strainedAbove:
		p.atOnce = seeds + int(strainedAtOnce*strainedAbove/routes.Delay)
	case since >= easesEvery:
		p.atOnce = min(p.atOnce*3/2, most)
	default:
		return
	}
	p.setAt = now
}

// roomFor returns how many more may be offered b, for the first time or again. Older batches
// come first, but their repeats, most of which are to the dead, give way to a later one.
// None is shut out altogether: a statement may be waiting for it.
func (s *Spread) roomFor(b *batch, again bool, now time.Time) int {
	least := seeds - len(b.offer.fetching)
	later := s.batches[slices.Index(s.batches, b)+1:]
	if again && slices.ContainsFunc(later, func(l *batch) bool { return l.offer.live(now) }) {
		return least
	}
	return max(s.pace.atOnce-s.fetching(), least)
}

// fetching counts the offers that are open, of every batch.
func (s *Spread) fetching() (n int) {
	for b := range s.spreading {
		n += len(b.offer.fetching)
	}
	return n
}
