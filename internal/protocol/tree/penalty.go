package tree

import "time"

const (
	// A wrong part earns a mark for at least distrustFor. So one witness can spoil a sum only
	// seven times in its first hour. A distrusted witness is no relay, and its pieces are
	// verified singly and last. It is never shut out: machines get repaired, and the
	// threshold may need them.
	distrustFor = 30 * time.Second

	// A relay that fails is benched for at least benchFor, in which its successor is judged.
	// It may only have been unlucky, so that is short.
	benchFor = 2 * relayGrace

	// maxDoublings keeps the longest mark to about an hour.
	maxDoublings = 7
)

// A penalty lasts twice as long each time that it is earned anew.
type penalty struct {
	earned    time.Time // last; zero if never
	until     time.Time // when it ends
	doublings int       // of its length; at most maxDoublings
}

func (p *penalty) holds(now time.Time) bool { return now.Before(p.until) }

func (p *penalty) impose(now time.Time, least time.Duration) {
	if !p.earned.IsZero() && !p.holds(now) {
		p.doublings = min(p.doublings+1, maxDoublings)
	}
	p.earned, p.until = now, now.Add(least<<p.doublings)
}
