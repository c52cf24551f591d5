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

	usual     time.Duration // from a stamp to its piece, with the error of the witness's clock
	holdUntil time.Time     // see [rhythm.noteSigned]
}

func (r *rhythm) note(s *cosign.Stamp) {
	if stamped := time.UnixMilli(s.Time); s.Number > r.number {
		r.interval = stamped.Sub(r.stamped) / time.Duration(s.Number-r.number)
		r.number, r.stamped, r.holdUntil = s.Number, stamped, time.Time{}
	}
}

// A piece that is this much later than usual holds a batch back, for at most so long.
const lateBy, holdFor = 300 * time.Millisecond, time.Second

// noteSigned gives up the next lull if the piece for s was late. Work that is begun in a
// lull may outlast it, and more of it would then make each round later than the last.
// Lateness that lasts becomes usual, so a batch is never held back for long.
func (r *rhythm) noteSigned(s *cosign.Stamp, wall time.Time) {
	if s.Number != r.number || s.Time != r.stamped.UnixMilli() {
		return
	}
	took := wall.Sub(r.stamped)
	if took > r.usual+lateBy {
		r.holdUntil = wall.Add(holdFor)
	}
	r.usual = min(took, r.usual+(took-r.usual)/8)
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
	since, held := wall.Sub(r.stamped), r.holdUntil.Sub(wall)
	switch {
	case held > 0 && held <= holdFor: // it is more if the clock has been set back
		return held
	case r.inRound(r.number, wall):
		return r.after() - since
	case since > r.interval-r.before() && since < r.interval+r.after():
		return r.interval + r.after() - since // the next is about to be stamped, or may have been
	}
	return 0
}
