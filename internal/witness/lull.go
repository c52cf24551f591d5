package witness

import (
	"time"

	"halden.example/halden/cosign"
)

// A round is under way for about this long after its stamp, and work that begins
// this long before would run into it. Both are less if statements come faster.
const (
	busyBefore = 200 * time.Millisecond
	busyAfter  = 280 * time.Millisecond
)

// A rhythm is when statements have lately been stamped. A batch is fetched and
// prepared in the lulls between them, so that it never fills a link, a processor or
// a disk just when a proposal needs it. A wrong guess costs only time.
type rhythm struct {
	number   uint64
	stamped  time.Time
	interval time.Duration
}

func (r *rhythm) note(s *cosign.Stamp) {
	if stamped := time.UnixMilli(s.Time); s.Number > r.number {
		*r = rhythm{s.Number, stamped, stamped.Sub(r.stamped) / time.Duration(s.Number-r.number)}
	}
}

// before and after return how long the busy time around a stamp is at this rhythm.
func (r *rhythm) before() time.Duration { return min(busyBefore, r.interval/4) }
func (r *rhythm) after() time.Duration  { return min(busyAfter, r.interval/3) }

// inRound reports whether that number is the newest, and its round may still be under way.
func (r *rhythm) inRound(number uint64, wall time.Time) bool {
	since := wall.Sub(r.stamped)
	return number == r.number && since >= 0 && since < r.after()
}

// busyFor returns the time until the next lull, or 0 in one.
func (r *rhythm) busyFor(wall time.Time) time.Duration {
	since := wall.Sub(r.stamped)
	switch {
	case r.inRound(r.number, wall):
		return r.after() - since
	case since > r.interval-r.before() && since < r.interval+r.after():
		return r.interval + r.after() - since // the next is about to be stamped, or may have been
	}
	return 0
}
