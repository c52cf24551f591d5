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

// maxUnlisted bounds the statements that are read one by one because some archive has not listed them: an hour's.
const maxUnlisted = 3600

// List reports the edits that are stamped between the dates. It returns the statements at
// which the log passes those. If it has none between them, the last is the lower.
func (h History) List(ctx context.Context) (first, last uint64, err error) {
	inner, outer, err := h.spans(ctx)
	if err != nil {
		return 0, 0, err
	}
	if err := h.Client.CheckInZone(ctx, h.Name); err != nil {
		return 0, 0, err
	}
	report := h.Report
	h.Report = func(e Event) error {
		inner = span{min(inner.first, e.Number), max(inner.last, e.Number)}
		return report(e)
	}
	if h.Replay || inner.last < inner.first { // only the margins are left then, which need no archive
		err = h.replay(ctx, outer.first, outer.last)
	} else {
		err = h.askArchives(ctx, outer)
	}
	return inner.first, inner.last, err
}

// askArchives goes by their lists only as far as every one has answered, since any may be the honest one.
func (h History) askArchives(ctx context.Context, s span) error {
	numbers, err := h.Client.Edited(ctx, h.Name, s.first, s.last)
	switch unlisted, partial := errors.AsType[*client.UnlistedError](err); {
	case err == nil:
		return h.fetchAll(ctx, numbers)
	case !partial:
		return fmt.Errorf("no server's index lists the name's changes: name an archive with --server, or give --replay\n%w", err)
	case s.last-unlisted.From >= maxUnlisted:
		return errors.Join(h.fetchAll(ctx, numbers), fmt.Errorf("edits may be missing: try again, leave out the server that failed, or give --replay\n%w", err))
	default:
		listed, _ := slices.BinarySearch(numbers, unlisted.From)
		if err := h.fetchAll(ctx, numbers[:listed]); err != nil {
			return err
		}
		return h.replay(ctx, unlisted.From, s.last)
	}
}

func (h History) fetchAll(ctx context.Context, numbers []uint64) error {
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
			return err
		}
		for _, event := range events {
			if err := h.report(event); err != nil {
				return err
			}
		}
	}
	return nil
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
	event := Event{Kind: Change, Number: e.Number, Name: h.Name.String(), Step: &Step{Entry: e}}
	edits, err := snapshot.EditsOf(e.Changes(), func(name []byte) bool { return string(name) == string(h.Name) })
	if err != nil || len(edits) == 0 {
		return event, err
	}
	event.Edits = zone.FormatEdits(edits)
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
	if len(e.Edits) == 0 || e.Time.Before(h.From) || !h.To.IsZero() && e.Time.After(h.To) {
		return nil
	}
	return h.Report(e)
}
