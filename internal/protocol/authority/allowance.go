package authority

import (
	"cmp"
	"time"
)

const (
	// On ordinary paths, liars cannot make a round take slowRound. If one does, links or
	// processors cannot carry the changes, so submitters must wait or ticks will.
	slowRound = 1250 * time.Millisecond

	// sureRate, in bytes a second, is 2,000 ordinary changes. Up to it only a slow round holds changes back, so liars cannot.
	// The stream exceeds it only while rounds take less than quickRound, and grows by a third a tick at most. Witnesses
	// whose cores fill up show that a tick or two later, and by the time of a slow round they would be seconds behind.
	sureRate   = 2 * maxSegment
	quickRound = 400 * time.Millisecond
	growth     = 4.0 / 3

	// leastAllowance, in bytes a second, is half of what a witness can take on a sixtieth of a core.
	leastAllowance = 48 << 10
)

// An allowance is how many bytes of small changes a leader sends in a second. It goes by the
// time that rounds take, in proportion, so that an overload settles at [slowRound] and does not
// swing far beyond it. It is above [sureRate], which its zero value allows, only while rounds are quick.
type allowance struct {
	limit float64 // from leastAllowance to capacity, or 0

	tick  int64   // the one for which segments are being cut
	share float64 // the part of a second that it stands for; at most 1
	spent int     // bytes, in those segments
	sent  int     // bytes, in those of the tick before
}

// rate returns the bytes a second that are allowed.
func (a *allowance) rate() float64 { return cmp.Or(a.limit, sureRate) }

// begin is called before each cut.
func (a *allowance) begin(tick int64, share float64) {
	if tick != a.tick {
		a.tick = tick
		a.share = share
		a.sent = a.spent
		a.spent = 0
	}
}

// left returns the bytes that may still be sent for the tick. A last sixteenth is not worth a segment.
func (a *allowance) left() int {
	if all := int(a.rate() * a.share); a.spent < all-all/16 {
		return all - a.spent
	}
	return 0
}

// noteDelay takes the time that the witnesses have needed for something, so far. From quickRound
// on, the limit falls to sureRate. From slowRound on, it falls below what was really sent.
func (a *allowance) noteDelay(took time.Duration) {
	if took >= quickRound {
		a.limit = min(a.rate(), sureRate)
	}
	if took >= slowRound {
		a.limit = max(min(a.limit, a.scaled(a.sent, took)), leastAllowance)
	}
}

// noteRound takes the time for a statement with so many bytes of small changes. A quick
// one shows that the witnesses can take more than those.
func (a *allowance) noteRound(took time.Duration, bytes int) {
	a.noteDelay(took)
	if took >= slowRound {
		return
	}
	carried := min(bytes, a.sent)
	next := min(a.scaled(carried, took), sureRate)
	if took < quickRound {
		next = max(next, min(a.perSecond(carried)*growth, capacity))
	}
	a.limit = max(a.rate(), next)
}

// perSecond returns the rate of so many bytes in a tick.
func (a *allowance) perSecond(bytes int) float64 { return float64(bytes) / cmp.Or(a.share, 1) }

// scaled returns the bytes a second to try next, if so many in a tick took that long: twice
// as many if they took no time, as many at slowRound, and none at twice that.
func (a *allowance) scaled(bytes int, took time.Duration) float64 {
	return a.perSecond(bytes) * (2 - float64(took)/float64(slowRound))
}
