package monitor

import (
	"context"
	"errors"
	"maps"
	"slices"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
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
		before := m.changes
		if m.take(ctx, e) != nil {
			return
		}
		m.moved = true
		if m.changes > before && m.deliver() != nil {
			return
		}
		if m.Light && slices.Contains(slices.Collect(maps.Values(m.since)), unproved) {
			m.learn(ctx) // until this succeeds, the edits of those names are reported as they are
		}
	}
}

// SetNames changes what is watched, from the statement that the monitor has reached. If it fails, nothing has changed.
func (m *Monitor) SetNames(names []snapshot.Name, expected Expected) error {
	next := Monitor{Names: names, Forget: m.Forget, Light: m.Light}
	err := errors.Join(next.checkLight(), next.checkNames(namesFile(m.Names)), m.saveIfMoved())
	if err != nil {
		return err
	}
	m.Names, m.Expected, m.NewOnly = names, expected, true
	m.at, m.view, m.watched, m.inZone, m.compared = cosign.Checkpoint{}, nil, nil, false, false
	return nil
}
