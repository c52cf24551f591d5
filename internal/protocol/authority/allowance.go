package authority

import (
	"cmp"
	"time"
)

const (
	// On ordinary paths, liars cannot make a round take slowRound. If one does, links or
	// processors cannot carry the changes, so submitters must wait or ticks will.
	slowRound = 1250 * time.Millisecond

	// leastAllowance, in bytes a second, is half of what a witness can take on a sixtieth of a core.
	leastAllowance = 48 << 10
)

// An allowance is how many bytes of small changes a leader sends in a second. It goes by the
// time that rounds take, in proportion, so that an overload settles at [slowRound] and does not
// swing far beyond it. Its zero value allows [capacity].
type allowance struct {
	limit float64 // from leastAllowance to capacity, or 0

	tick  int64   // the one for which segments are being cut
	share float64 // the part of a second that it stands for; at most 1
	spent int     // bytes, in those segments
	sent  int     // bytes, in those of the tick before
}

// begin is called before each cut.
func (a *allowance) begin(tick int64, share float64) {
	if tick != a.tick {
		a.tick, a.share, a.sent, a.spent = tick, share, a.spent, 0
	}
}

// left returns the bytes that may still be sent for the tick. A last sixteenth is not worth a segment.
func (a *allowance) left() int {
	if all := int(cmp.Or(a.limit, capacity) * a.share); a.spent < all-all/16 {
		return all - a.spent
	}
	return 0
}

// noteDelay takes the time that the witnesses have needed for something, so far. If that
// is over slowRound, the limit falls below what was really sent.
func (a *allowance) noteDelay(took time.Duration) {
	if took >= slowRound {
		a.limit = max(min(cmp.Or(a.limit, capacity), a.scaled(a.sent, took)), leastAllowance)
	}
}

// noteRound takes the time for a statement with so many bytes of small changes. A quick
// one shows that the witnesses can take more than those.
func (a *allowance) noteRound(took time.Duration, bytes int) {
	if a.noteDelay(took); took < slowRound && a.limit > 0 {
		a.limit = min(max(a.limit, a.scaled(min(bytes, a.sent), took)), capacity)
	}
}

// scaled returns the bytes a second to try next, if so many in a tick took that long: twice
// as many if they took no time, as many at slowRound, and none at twice that.
func (a *allowance) scaled(bytes int, took time.Duration) float64 {
	return float64(bytes) / cmp.Or(a.share, 1) * (2 - float64(took)/float64(slowRound))
}
