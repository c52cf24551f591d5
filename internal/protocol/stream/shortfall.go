package stream

import "time"

// A lean segment outlasts a loss of 4%. If a tenth of the forwarders swallow their symbols, most witnesses need a repair
// for every segment. No witness says so, but the confirmation then takes at least [askEvery] longer than the quickest.

// shortfallLasts spans several ticks, since a short segment may get through by luck.
const shortfallLasts = 10 * time.Second

// A shortfall is what confirmations have shown of losses.
type shortfall struct {
	quickest time.Duration // of the confirmations; 0 before the first
	until    time.Time     // lean parity counts as too little before this
}

// note takes the time from a segment's last symbol to its confirmation.
func (f *shortfall) note(took time.Duration, now time.Time) {
	if f.quickest == 0 || took < f.quickest {
		f.quickest = took
	}
	if took > f.quickest+askEvery {
		f.until = now.Add(shortfallLasts)
	}
}

// LeanFallsShort reports whether a segment has lately seemed to need repairs at most witnesses.
func (s *Sender) LeanFallsShort() bool { return s.env.Clock.Now().Before(s.shortfall.until) }
