package readapi

import (
	"time"

	"halden.example/halden/cosign"
)

// A node that has just been cut off feels well for two seconds, and the log goes on without it. So before a
// node denies a number, it asks its clock whether that statement could have been stamped. If so, it waits for news.

const (
	// shortestInterval is the least that an authority can be set to. The last stamps are no guide, for the setting may just have changed.
	shortestInterval = 10 * time.Millisecond
	// clockSlack is how far a clock may be behind the leader's, on top of the time that a round takes.
	clockSlack = 100 * time.Millisecond
)

// A dated head is a number with the time of its certificate.
type dated struct {
	number  uint64
	stamped time.Time
}

func (a *api) datedHead() *dated {
	head, certificate := a.Ledger.Latest()
	if d := a.dated.Load(); d != nil && d.number == head.Number {
		return d
	}
	d := &dated{number: head.Number}
	if roster, err := a.Ledger.RosterAt(head.Number); err == nil {
		if c, err := cosign.ParseCertificate(roster, certificate); err == nil {
			d.stamped = time.UnixMilli(c.Time)
		}
	}
	a.dated.Store(d)
	return d
}

// horizon returns the highest number that may have been published so long ago. A window
// of statements may have been pending behind the head, as after an outage.
func (a *api) horizon(ago time.Duration) uint64 {
	if a.Wall == nil {
		return 0
	}
	told := a.Untold != nil && a.Untold() < ago
	head, then := a.datedHead(), a.Wall().Add(clockSlack-ago)
	if told || head.stamped.After(then) {
		return head.number
	}
	return head.number + cosign.Window + uint64(then.Sub(head.stamped)/shortestInterval)
}
