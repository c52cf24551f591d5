package monitor

import (
	"context"
	"errors"
	"maps"
	"slices"

	"halden.example/halden/client"
)

// Follow is pause and then [Monitor.Pass], and meanwhile reports on each statement as it comes. It does so
// also while the servers are compared, so one that hangs delays no report. pause runs on another goroutine.
func (m *Monitor) Follow(ctx context.Context, pause func()) error {
	m.noteLostMark()
	following, stop := context.WithCancel(ctx)
	surveyed := make(chan []client.View, 1)
	go func() {
		defer stop()
		pause()
		surveyed <- m.Client.Survey(ctx)
	}()
	m.keepUp(ctx, following)
	views := <-surveyed
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), m.saveIfMoved())
	}
	return m.conclude(ctx, views)
}

// keepUp takes statements until following ends. It gives up at an error, which the pass will meet again.
func (m *Monitor) keepUp(ctx, following context.Context) {
	if m.start(ctx) != nil {
		return
	}
	follower := m.follower()
	for {
		e, err := follower.Next(following)
		if err != nil {
			return
		}
		if m.take(ctx, e) != nil {
			return
		}
		if m.Light && e.Number >= m.Client.Mark().Number && slices.Contains(slices.Collect(maps.Values(m.since)), unproved) {
			m.learnSome(ctx) // until this succeeds, the edits of those names are reported as they are
		}
	}
}
