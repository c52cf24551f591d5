package authority

import (
	"time"

	"halden.example/halden/internal/protocol/authority/timing"
)

// A lodging shows how long a threshold of witnesses take to answer. A standby times it by its leader's plans, so every replica knows.
// No ask is then repeated many times before its answer can have come, and a successor does not take slow paths for quick ones.

const (
	// longestLodging is that of the worst paths that count. They lose a fifth of the asks, so those must be repeated early.
	longestLodging = 1200 * time.Millisecond
	// longestGap bounds the time between two asks, since the last lodging may have waited for an outage.
	longestGap = 2 * time.Second
)

// An answerTime is what the last lodging took.
type answerTime time.Duration

// leastGap returns the least time between two asks of a witness that has not answered.
func (a answerTime) leastGap() time.Duration {
	return min(max(time.Duration(a)-longestLodging, 0), longestGap)
}

// ifSlow returns that time, or 0 on ordinary paths.
func (a answerTime) ifSlow() time.Duration {
	if time.Duration(a) < timing.SlowPaths {
		return 0
	}
	return time.Duration(a)
}

// timeLodgings is for a standby that has just taken a plan.
func (r *Replica) timeLodgings() {
	for _, l := range r.pending {
		if !l.unlodgedAt.IsZero() && l.Number <= r.standby.Plan.Lodged {
			r.answerTime = answerTime(r.now.Sub(l.unlodgedAt))
			l.unlodgedAt = time.Time{}
		}
	}
}
