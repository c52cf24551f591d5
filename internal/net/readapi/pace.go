package readapi

import (
	"strconv"
	"time"

	"halden.example/halden/cosign"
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
	d := &dated{head.Number, a.stampOf(head.Number, certificate)}
	a.dated.Store(d)
	return d
}

// stampOf returns the time of a statement's certificate, or zero.
func (a *api) stampOf(number uint64, certificate []byte) time.Time {
	if roster, err := a.Ledger.RosterAt(number); err == nil {
		if c, err := cosign.ParseCertificate(roster, certificate); err == nil {
			return time.UnixMilli(c.Time)
		}
	}
	return time.Time{}
}

// headIsTooOldFor lets a cache, which reads no stamps, pass over a node that is cut off. A replica then gives no head anyway.
func (a *api) headIsTooOldFor(r *request) bool {
	seconds, err := strconv.ParseUint(r.Header.Get("Halden-Max-Age"), 10, 31)
	return err == nil && a.Sure != nil && a.Wall != nil && a.Wall().Sub(a.datedHead().stamped) > time.Duration(seconds)*time.Second
}

// longestRound is the time from a tick within which its statement is published.
const longestRound = 3 * time.Second

// nextIsOverdue reports whether the statement after the head should have come. That is no ground for a denial.
func (a *api) nextIsOverdue() bool {
	if a.Wall == nil || a.Interval == nil {
		return true
	}
	return a.Wall().Sub(a.datedHead().stamped)-longestRound >= a.Interval()
}
