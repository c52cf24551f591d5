package cosign

import (
	"strings"
	"time"
)

// A log is closed by a handover to a roster that has a line with the time in its name. So closing takes the
// same approvals as any change of roster, and nodes that know nothing of it need to know nothing.
const (
	closingPrefix = "this-log-closes-at-"
	closingLayout = "20060102t150405z.invalid"
)

// ClosingName returns the name of the line that closes a log at that time, to the second.
func ClosingName(at time.Time) string { return closingPrefix + at.UTC().Format(closingLayout) }

// ClosingTime is the inverse of [ClosingName]. It returns zero for any other name.
func ClosingTime(name string) time.Time {
	digits, isClosing := strings.CutPrefix(name, closingPrefix)
	if !isClosing {
		return time.Time{}
	}
	at, err := time.Parse(closingLayout, digits)
	if err != nil || ClosingName(at) != name {
		return time.Time{}
	}
	return at
}

// ClosesAt returns the time from which resolvers are to do without the log, or zero if the roster names none.
// A first roster names none, since nobody has approved it.
func (r *Roster) ClosesAt() (at time.Time) {
	if r.Generation == 1 {
		return at
	}
	for _, w := range r.Witnesses {
		if t := ClosingTime(w.Name); t.After(at) {
			at = t
		}
	}
	return at
}

// IsClosed reports whether that time has come.
func (r *Roster) IsClosed(now time.Time) bool {
	at := r.ClosesAt()
	return !at.IsZero() && !now.Before(at)
}
