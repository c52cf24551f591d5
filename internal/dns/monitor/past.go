package monitor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/snapshot"
)

// ZoneAt returns the zone as it was at a time, and the last statement that was stamped by then. Nodes keep no old
// snapshots, so it applies every statement from the first. progress hears of each.
func ZoneAt(ctx context.Context, c *client.Client, at time.Time, progress func(number, last uint64)) (*snapshot.Snapshot, *client.Entry, error) {
	until, _, err := History{Client: c, To: at}.spans(ctx)
	if err != nil {
		return nil, nil, err
	}
	if until.last == 0 {
		return nil, nil, errors.New("the log began after that date")
	}
	zone, follower := snapshot.Empty(), c.FollowFrom(1)
	follower.Patience = time.Minute
	for number := uint64(1); number <= until.last; number++ {
		e, err := follower.Next(ctx)
		if err != nil {
			return nil, nil, fmt.Errorf("fetching statement %d: %w: name a server that keeps the whole log, such as an archive", number, err)
		}
		if zone, err = e.Apply(zone); err != nil {
			return nil, nil, err
		}
		progress(number, until.last)
	}
	last, err := c.Statement(ctx, until.last) // with its own certificate, which has its date
	return zone, last, err
}
