package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A History lists the edits of exactly one name in the past. Its client must have no policy, since only an hour has full certificates.
type History struct {
	Client   *client.Client
	Name     snapshot.Name
	From, To time.Time // the first and the last stamp that count; zero for no limit
	// Replay has it read every statement between those, and not only the ones that an archive lists.
	Replay bool
	Report func(Event) error // hears of each statement that edits the name, in order
}

// errEarlierRoster is for a statement whose own certificate cannot be checked.
var errEarlierRoster = errors.New("statements from before this roster cannot be dated: give an earlier roster, or a later --from")

// List returns the numbers of the first and the last statement between the dates. If there is none, the last is the lower.
func (h History) List(ctx context.Context) (first, last uint64, err error) {
	if first, last, err = h.span(ctx); err != nil || last < first {
		return first, last, err
	}
	if h.Replay {
		return first, last, h.replay(ctx, first, last)
	}
	numbers, err := h.Client.Edited(ctx, h.Name, first, last)
	if err != nil {
		return first, last, fmt.Errorf("no server's index lists the name's changes: name an archive with --server, or give --replay\n%w", err)
	}
	for some := range slices.Chunk(numbers, lookups) {
		events := make([]Event, len(some))
		group, ctx := errgroup.WithContext(ctx)
		for i, number := range some {
			group.Go(func() (err error) {
				events[i], err = h.fetch(ctx, number)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return first, last, err
		}
		for _, event := range events {
			if err := h.report(event); err != nil {
				return first, last, err
			}
		}
	}
	return first, last, nil
}

func (h History) fetch(ctx context.Context, number uint64) (Event, error) {
	e, err := h.Client.Statement(ctx, number)
	if err == nil {
		err = h.Client.Complete(ctx, e)
	}
	if err != nil {
		return Event{}, fmt.Errorf("fetching statement %d: %w", number, err)
	}
	return h.eventOf(ctx, e)
}

func (h History) replay(ctx context.Context, first, last uint64) error {
	follower := h.Client.FollowFrom(first)
	follower.Patience = patience
	for number := first; number <= last; number++ {
		e, err := follower.Next(ctx)
		if err != nil {
			return fmt.Errorf("fetching statement %d: %w", number, err)
		}
		event, err := h.eventOf(ctx, e)
		if err == nil {
			err = h.report(event)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eventOf dates a statement only if it edits the name, and only by its own certificate.
func (h History) eventOf(ctx context.Context, e *client.Entry) (Event, error) {
	event := Event{Kind: Change, Number: e.Number, Name: h.Name.String()}
	edits, err := snapshot.EditsOf(e.Changes(), func(name []byte) bool { return string(name) == string(h.Name) })
	if err != nil || len(edits) == 0 {
		return event, err
	}
	for _, edit := range edits {
		event.Edits = append(event.Edits, zone.FormatEdit(edit)...)
	}
	own := e.Certificate
	if own.Number != e.Number {
		if own, err = h.Client.Certificate(ctx, e.Checkpoint); err != nil {
			return event, fmt.Errorf("dating statement %d: %w", e.Number, err)
		}
	}
	event.Time = time.UnixMilli(own.Time).UTC()
	return event, nil
}

func (h History) report(e Event) error {
	if len(e.Edits) == 0 {
		return nil
	}
	return h.Report(e)
}

// A dated statement has a zero time if it is from before the pinned roster, or is number 0.
type dated struct {
	number uint64
	time   time.Time
}

func (h History) span(ctx context.Context) (first, last uint64, err error) {
	newest, err := h.Client.Newest(ctx)
	if err != nil {
		return 0, 0, err
	}
	head := dated{newest.Number, newest.Time()}
	if h.To.IsZero() || !head.time.After(h.To) { // later statements would count
		if err := h.Client.CheckFresh(newest); err != nil {
			return 0, 0, fmt.Errorf("%w: later changes may be hidden, so give an earlier --to", err)
		}
	}
	var before, end dated
	if h.From.IsZero() && h.Client.Rosters()[0].Generation > 1 {
		return 0, 0, errEarlierRoster
	} else if !h.From.IsZero() {
		if before, err = h.lastBy(ctx, h.From.Add(-time.Nanosecond), before, head); err != nil {
			return 0, 0, err
		}
	}
	if before.number > 0 && before.time.IsZero() {
		return 0, 0, errEarlierRoster
	}
	if end = head; !h.To.IsZero() {
		end, err = h.lastBy(ctx, h.To, before, head)
	}
	return before.number + 1, end.number, err
}

// lastBy returns the last statement from low to high that was stamped by a time, or else low. Statements come at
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
