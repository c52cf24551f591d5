package readapi

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
)

// A node that has just been cut off feels well for two seconds, and the log goes on without it. So before a
// node denies a number, it asks its clock whether that statement could have been stamped. If so, it waits for news.

const (
	// Only the authority is told the interval. Others go by the last stamps, within these bounds.
	shortestInterval, usualInterval = 10 * time.Millisecond, time.Second
	// clockSlack is how far a clock may be behind the leader's, on top of the time that a round takes.
	clockSlack = 100 * time.Millisecond
)

// A pace is what the last certificates show of the statements to come.
type pace struct {
	head     uint64        // of which it was worked out
	stamped  time.Time     // the head's time
	due      time.Time     // when the head would have been stamped, had none of the last window been late
	interval time.Duration // the median of that window
}

func (a *api) paceAt(head uint64) *pace {
	if p := a.pace.Load(); p != nil && p.head == head {
		return p
	}
	var last []*cosign.Certificate
	var intervals []time.Duration
	for number := head - min(head, cosign.Window); number <= head; number++ {
		c := a.certificateAt(number)
		if c == nil {
			continue
		}
		if len(last) > 0 {
			before := last[len(last)-1]
			intervals = append(intervals, time.Duration(c.Time-before.Time)*time.Millisecond/time.Duration(number-before.Number))
		}
		last = append(last, c)
	}
	p := &pace{head: head, interval: shortestInterval}
	if slices.Sort(intervals); len(intervals) > 0 {
		p.interval = min(max(intervals[(len(intervals)-1)/2], shortestInterval), usualInterval)
	}
	for i, c := range last {
		p.stamped = time.UnixMilli(c.Time)
		if due := p.stamped.Add(time.Duration(head-c.Number) * p.interval); i == 0 || due.Before(p.due) {
			p.due = due
		}
	}
	a.pace.Store(p)
	return p
}

// certificateAt returns nil if the ledger lacks it.
func (a *api) certificateAt(number uint64) *cosign.Certificate {
	data, err := a.Ledger.CertificateAt(number)
	if err != nil {
		return nil
	}
	roster, err := a.Ledger.RosterAt(number)
	if err != nil {
		return nil
	}
	c, _ := cosign.ParseCertificate(roster, data)
	return c
}

// horizon returns the highest number that may have been published so long ago.
func (a *api) horizon(ago time.Duration) uint64 {
	if a.Wall == nil {
		return 0
	}
	told := a.Untold != nil && a.Untold() < ago
	p, then := a.paceAt(a.Ledger.Head().Number), a.Wall().Add(clockSlack-ago)
	if told || p.stamped.After(then) {
		return p.head
	}
	return p.head + uint64(then.Sub(p.due)/p.interval)
}
