package blinder

import (
	"cmp"
	"context"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/store/pages"
)

// mirror follows the log as any reader does, and keeps its newest position in out, which has room for one.
func (b *Blinder) mirror(ctx context.Context, out chan position) {
	for {
		err := mirrorFromHead(ctx, b.client, b.pages, out)
		if ctx.Err() != nil {
			return
		}
		b.logFailed.Store(true)
		b.Log.Warn("cannot follow the log", "reason", err)
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
	}
}

// mirrorPatience is how long failing servers are asked for the next statement. After that the whole snapshot is fetched again.
const mirrorPatience = time.Minute

func mirrorFromHead(ctx context.Context, c *client.Client, store *pages.Store, out chan position) error {
	s, entry, err := c.Snapshot(ctx)
	if err != nil {
		return err
	}
	at := position{entry.Number, cmp.Or(entry.AsOf, entry.Time()), s}
	statements := c.Follow(entry.Checkpoint)
	statements.Patience = mirrorPatience
	for {
		select {
		case <-out:
		default:
		}
		out <- at
		if entry, err = statements.Next(ctx); err != nil {
			return err
		}
		if s, err = entry.Apply(at.snapshot); err != nil {
			return err
		}
		at = position{entry.Number, cmp.Or(entry.AsOf, at.certified), store.Compacted(s)}
	}
}
