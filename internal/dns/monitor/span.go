package monitor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halden.example/halden/cosign"
)

// Stamps can go back: a statement may be stamped again, however much later, while the [cosign.Window] after it is being
// signed. Further apart than that, a witness has signed the lower first, and each stamp within [cosign.Freshness]
// of its clock. So the higher statement's stamp is at most this much earlier.
const disorder = 2 * cosign.Freshness

// errEarlierRoster is for a statement whose own certificate cannot be checked.
var errEarlierRoster = errors.New("statements from before this roster cannot be dated: give an earlier roster, or a later --from")

// A dated statement has a zero time if it is from before the pinned roster, or is number 0.
type dated struct {
	number uint64
	time   time.Time
}

// A span of statements is empty if last is the lower.
type span struct{ first, last uint64 }

// spans returns where the log passes the two dates, and around that all statements that can be stamped between them.
func (h History) spans(ctx context.Context) (inner, outer span, err error) {
	newest, err := h.Client.Newest(ctx)
	if err != nil {
		return inner, outer, err
	}
	head, stale := dated{newest.Number, newest.Time()}, h.Client.CheckFresh(newest)
	lastBy := func(t time.Time, low, high dated) (found dated) {
		if err == nil {
			found, err = h.lastBy(ctx, t, low, high)
		}
		return found
	}
	var before, longBefore dated
	if !h.From.IsZero() {
		before = lastBy(h.From.Add(-time.Nanosecond), dated{}, head)
		longBefore = lastBy(h.From.Add(-time.Nanosecond-disorder), dated{}, before)
	}
	if h.From.IsZero() && h.Client.Rosters()[0].Generation > 1 || before.number > 0 && before.time.IsZero() {
		return inner, outer, errEarlierRoster
	}
	end, longAfter := head, head
	if !h.To.IsZero() {
		end = lastBy(h.To, before, head)
		longAfter = lastBy(h.To.Add(disorder), end, head)
	}
	if err == nil && longAfter == head && stale != nil { // later statements would count
		err = fmt.Errorf("%w: later changes may be hidden, so give a --to that is %v before that statement", stale, disorder)
	}
	outer = span{max(longBefore.number, cosign.Window+1) - cosign.Window, min(longAfter.number+1+cosign.Window, head.number)}
	if h.Client.Rosters()[0].Generation > 1 { // the margin ends at the last statement that has no date
		outer.first = lastBy(time.Time{}, dated{number: outer.first - 1}, longBefore).number + 1
	}
	return span{before.number + 1, end.number}, outer, err
}

// lastBy returns a statement from low to high that was stamped by a time while the next was not, or else low. Statements come at
// an even pace, so three probes in four go by that. The rest halve the range, which bounds the search after outages.
func (h History) lastBy(ctx context.Context, t time.Time, low, high dated) (dated, error) {
	if !high.time.After(t) {
		return high, nil
	}
	for probes := 0; high.number-low.number > 1; probes++ {
		width := high.number - low.number
		step := width / 2
		if probes == 0 && low.number == 0 {
			step = 1 // which gives the pace
		} else if probes%4 != 0 && !low.time.IsZero() {
			step = uint64(max(float64(width)*t.Sub(low.time).Seconds()/high.time.Sub(low.time).Seconds(), 0))
		}
		probe := dated{number: low.number + min(max(step, 1), width-1)}
		e, err := h.Client.Statement(ctx, probe.number)
		if err != nil {
			return low, fmt.Errorf("fetching statement %d: %w", probe.number, err)
		}
		if e.Certificate.Number == e.Number {
			probe.time = e.Time()
		}
		if probe.time.After(t) {
			high = probe
		} else {
			low = probe
		}
	}
	return low, nil
}
