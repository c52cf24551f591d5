package node

import (
	"context"
	"time"

	"halden.example/halden/internal/protocol/authority"
)

// findLogFor is longer than an empty replica needs to hear of a log, while that log's witnesses run.
const findLogFor = 10 * time.Second

// unlessUnbegun is for a replica whose first zone may be at fault. Only a new log needs that zone, and an empty disk cannot
// tell whether the log is new. So the context ends unless the replica soon hears of a statement, and end then returns the fault.
func (n *node) unlessUnbegun(ctx context.Context, r *authority.Replica, fault error) (_ context.Context, end func() error) {
	if fault == nil {
		return ctx, func() error { return nil }
	}
	n.env.Log.Warn("no log can begin with the first zone; looking for one that has begun", "error", fault)
	ctx, cancel := context.WithCancel(ctx)
	unbegun := func() error {
		if r.Published() > 0 {
			return nil
		}
		cancel()
		return fault
	}
	timer := time.AfterFunc(findLogFor, func() { _ = unbegun() })
	return ctx, func() error {
		timer.Stop()
		cancel()
		return unbegun()
	}
}
