package readapi

import (
	"slices"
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

// nextIsOverdue reports whether the statement after the head should have come. A witness is not told the interval, so
// it takes the median of the last three gaps, which one outage does not move. That is a guess, and no ground for a denial.
func (a *api) nextIsOverdue() bool {
	const (
		round    = 3 * time.Second
		burst    = time.Second / 2 // a leader that makes up for ticks leaves shorter gaps, which say nothing
		unknown  = 6 * time.Second // a gap that is not found, so that the head is given up before it lags for a client
		lookBack = 8               // statements
	)
	head, gaps := a.datedHead(), []time.Duration{unknown, unknown, unknown}
	for number, later, i := head.number, head.stamped, 0; i < len(gaps) && number > 1 && head.number-number < lookBack; number-- {
		certificate, _ := a.Ledger.CertificateAt(number - 1) // it may lack one
		earlier := a.stampOf(number-1, certificate)
		if earlier.IsZero() {
			break
		}
		if gap := later.Sub(earlier); gap >= burst {
			gaps[i], i = gap, i+1
		}
		later = earlier
	}
	slices.Sort(gaps)
	return a.Wall == nil || a.Wall().Sub(head.stamped) >= gaps[1]+round
}
