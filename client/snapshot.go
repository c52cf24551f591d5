package client

import (
	"context"
	"fmt"
	"math"

	"halden.example/halden/snapshot"
)

// Snapshot returns the whole snapshot of a fresh head. To keep it up to date,
// follow after that head's checkpoint, and [Entry.Apply] each entry.
func (c *Client) Snapshot(ctx context.Context) (*snapshot.Snapshot, *Entry, error) {
	return c.snapshotWithin(ctx, math.MaxInt)
}

// snapshotWithin fails for a snapshot that takes more than so many bytes.
func (c *Client) snapshotWithin(ctx context.Context, limit int) (*snapshot.Snapshot, *Entry, error) {
	type result struct {
		snapshot *snapshot.Snapshot
		head     *Entry
	}
	// This raises the mark, so that a server which lags cannot offer its snapshot.
	first, err := c.Head(ctx)
	if err != nil {
		return nil, nil, err
	}
	from := &floor{first.Number}
	downloads := &contest{size: math.MaxInt32} // nothing says how large it is, but no false one gets far
	r, err := race(ctx, c, c.bulk(4<<20, c.policyWait()), func(s server) (result, error) {
		return contend(downloads, s, func(counted server) (r result, err error) {
			if r.head, _, err = s.head("/head"); err != nil {
				return r, err
			}
			if err := s.acceptHead(r.head, from); err != nil {
				return r, err
			}
			r.snapshot, err = counted.snapshotOf(r.head, limit)
			return r, err
		})
	})
	return r.snapshot, r.head, err
}

// snapshotOf checks a snapshot as it comes, so a server can make the client hold no more than the true one.
func (s server) snapshotOf(e *Entry, limit int) (*snapshot.Snapshot, error) {
	body, err := s.open(fmt.Sprint("/snapshot/", e.Number, "/proven"), limit)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return s.config.Pager.ReadProven(body, e.Statement.Snapshot)
}
