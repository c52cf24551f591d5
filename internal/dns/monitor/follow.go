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
	m.noteMark()
	following, stop := context.WithCancel(ctx)
	surveyed := make(chan []client.View, 1)
	go func() {
		defer stop()
		pause()
		surveyed <- m.Client.Survey(ctx)
	}()
	m.noteFork(m.keepUp(ctx, following))
	views := <-surveyed
	if ctx.Err() != nil {
		return errors.Join(ctx.Err(), m.saveIfMoved())
	}
	return m.conclude(ctx, views)
}

// keepUp takes statements until following ends. It gives up at an error. The pass will meet that again, unless it is a fork.
func (m *Monitor) keepUp(ctx, following context.Context) error {
	err := m.start(ctx)
	if err != nil {
		return err
	}
	follower := m.follower()
	for {
		e, err := follower.Next(following)
		if err == nil {
			err = m.take(ctx, e)
		}
		if err != nil {
			return err
		}
		if m.Light && e.Number >= m.Client.Mark().Number && slices.Contains(slices.Collect(maps.Values(m.since)), unproved) {
			_, err := m.learnSome(ctx) // until this succeeds, the edits of those names are reported as they are
			m.noteFork(err)
		}
	}
}
