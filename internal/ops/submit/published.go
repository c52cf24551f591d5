package submit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// followTimeout is how long the replicas may take to give the next statement, before the whole zone is read again.
const followTimeout = 5 * time.Second

// Published returns a function that fetches the newest snapshot, and the number of its statement. It is for one goroutine.
func Published(ctx context.Context, c *writeapi.Client) (func(context.Context) (*snapshot.Snapshot, uint64, error), error) {
	data, err := c.Read(ctx, "/roster")
	if err != nil {
		return nil, fmt.Errorf("reading the roster: %w", err)
	}
	roster, err := cosign.ParseRoster(data)
	if err != nil {
		return nil, err
	}
	reader, err := client.New(client.Config{Roster: roster, Servers: c.Servers, HTTP: c.HTTP})
	if err != nil {
		return nil, err
	}
	z := &zoneCopy{api: c, reader: reader}
	return func(ctx context.Context) (*snapshot.Snapshot, uint64, error) {
		err := z.update(ctx)
		if err != nil {
			return nil, 0, fmt.Errorf("reading the published zone: %w", err)
		}
		return z.snapshot, z.at.Number, nil
	}, nil
}

// A zoneCopy is the published zone. It is read whole once, and then follows the log: the leader
// holds other changes back for a sender of whole zones only if that sender is back within seconds.
type zoneCopy struct {
	api    *writeapi.Client
	reader *client.Client

	snapshot *snapshot.Snapshot // nil until it is read
	at       cosign.Checkpoint  // of its statement
}

// update brings the copy up to all that was published before the call.
func (z *zoneCopy) update(ctx context.Context) (err error) {
	var least uint64
	if z.api.Token != "" { // a dry run may have none
		least, err = z.api.Newest(ctx)
		if err != nil {
			return err
		}
	}
	catchUp(ctx, z.reader)
	if z.snapshot != nil {
		err = z.follow(ctx, least)
		_, forked := errors.AsType[*client.ForkError](err)
		if err == nil || forked || ctx.Err() != nil {
			return err
		}
	}
	whole, head, err := awaitSnapshot(ctx, z.reader, least)
	if err != nil {
		return err
	}
	z.snapshot = whole
	z.at = head.Checkpoint
	return nil
}

// follow applies the statements up to a fresh head, and at least up to that number. The replicas may have pruned them.
func (z *zoneCopy) follow(ctx context.Context, least uint64) error {
	head, err := z.reader.Head(ctx)
	if err != nil {
		return err
	}
	follower := z.reader.Follow(z.at)
	follower.Timeout = followTimeout
	for z.at.Number < max(least, head.Number) {
		entry, err := follower.Next(ctx)
		if err != nil {
			return err
		}
		next, err := entry.Apply(z.snapshot)
		if err != nil {
			return err
		}
		z.snapshot = next
		z.at = entry.Checkpoint
	}
	return nil
}

// awaitSnapshot returns that of statement least, or of a later one. It asks until ctx ends, since the reader gives up within seconds, and replicas
// say 503 for as long as they are not current. A log that has stopped or forked is not waited for.
func awaitSnapshot(ctx context.Context, reader *client.Client, least uint64) (*snapshot.Snapshot, *client.Entry, error) {
	for last := error(nil); ; {
		s, head, err := reader.Snapshot(ctx)
		if err == nil && head.Number < least {
			err = fmt.Errorf("a replica is at statement %d, and %d is published", head.Number, least)
		}
		if _, forked := errors.AsType[*client.ForkError](err); err == nil || forked || errors.Is(err, client.ErrStale) {
			return s, head, err
		} else if ctx.Err() != nil && last != nil { // this try was cut short, and may have learnt nothing
			return nil, nil, errors.Join(ctx.Err(), last)
		}
		last = err
		select {
		case <-ctx.Done():
			return nil, nil, err
		case <-time.After(200 * time.Millisecond):
		}
	}
}

// catchUp raises the reader's mark past all that was published before now. A replica
// may lag, and even the leader serves a statement a moment after the first witnesses.
// If the log stands still, the head that there is will do.
func catchUp(ctx context.Context, reader *client.Client) {
	survey, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	reader.Survey(survey)
	if mark := reader.Mark(); mark != nil {
		next, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		reader.Follow(mark.Checkpoint).Next(next)
	}
}
