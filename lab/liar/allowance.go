package liar

import (
	"time"

	"golang.org/x/time/rate"
)

// What a schemer adds to its machine's traffic is limited, since enough packets of
// any sort fill any link, and no node can help that (L7 of the threat model).
const (
	// 500 schemers send 50,000 messages a second, and can save up two seconds of those.
	messagesPerSecond = 100
	// They send 400 Mbit/s, and can save up 128 MB, which is a second of 1 Gbit/s.
	bytesPerSecond = 100_000
	savedUp        = 2560 * time.Millisecond

	headerBytes = 80 // of a packet
)

// An allowance is one schemer's part of those limits.
type allowance struct {
	messages *rate.Limiter
	paidAt   time.Time // when the bytes so far will have been earned
	turn     float64   // 0 to 1: its place among the liars
}

func newAllowance(turn float64) allowance {
	return allowance{messages: rate.NewLimiter(messagesPerSecond, 2*messagesPerSecond), turn: turn}
}

func costOf(messages, bytes int) time.Duration {
	return time.Duration(max(bytes+messages*headerBytes, 0)) * time.Second / bytesPerSecond
}

// covers reports whether the schemer may send that much now. More than it can save up
// goes on credit, but only in its own turn, so that the gang's large messages do not coincide.
func (a *allowance) covers(now time.Time, messages, bytes int) bool {
	cost := costOf(messages, bytes)
	switch {
	case a.messages.TokensAt(now) < float64(messages):
		return false
	case cost <= savedUp:
		return cost == 0 || !a.paidAt.Add(cost).After(now)
	}
	return !a.paidAt.After(now) && (time.Duration(now.UnixNano())+time.Duration(a.turn*float64(cost)))%cost < 2*schemeStep
}

// take is covers, and pays if it can.
func (a *allowance) take(now time.Time, messages, bytes int) bool {
	if !a.covers(now, messages, bytes) {
		return false
	}
	if earliest := now.Add(-savedUp); a.paidAt.Before(earliest) {
		a.paidAt = earliest
	}
	a.paidAt = a.paidAt.Add(costOf(messages, bytes))
	return a.messages.AllowN(now, messages)
}
