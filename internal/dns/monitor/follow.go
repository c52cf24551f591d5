package monitor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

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

// A List is what to watch. A long one takes seconds to make, which any goroutine can do while the monitor runs.
type List struct {
	names    []snapshot.Name
	expected Expected
	watched  map[snapshot.Name]snapshot.Name
	file     string
}

// NewList takes what [Monitor.Names] and [Monitor.Expected] do.
func NewList(names []snapshot.Name, expected Expected) *List {
	return &List{names, expected, asSet(names), namesFile(names)}
}

// SetList changes what is watched, from the statement that the monitor has reached. If it fails, nothing has changed.
func (m *Monitor) SetList(l *List) error {
	next := Monitor{Names: l.names, Forget: m.Forget, Light: m.Light, watched: l.watched, listed: l.file}
	err := errors.Join(next.checkLight(), next.checkNames(m.namesFile()))
	if err != nil {
		return err
	}
	if m.Light || m.view == nil || len(m.added) > 0 {
		err = m.saveIfMoved()
		if err != nil {
			return err
		}
		m.at, m.view = cosign.Checkpoint{}, nil
	} else {
		m.amendView(l)
	}
	m.Names, m.Expected, m.watched, m.listed = l.names, l.expected, l.watched, l.file
	m.NewOnly, m.inZone, m.compared = true, false, false
	return nil
}

// amendView looks only at the names that a list adds. What the dropped ones rest on stays until some of it changes: see [Monitor.around].
func (m *Monitor) amendView(l *List) {
	had := m.watchedSet()
	for _, name := range l.names {
		if had[name] == "" {
			m.added = append(m.added, name)
		}
	}
	m.view.watch(m.view.Snapshot, m.added)
	m.view.loose = m.view.loose || len(l.watched) < len(had)+len(m.added)
	m.moved = true
}

// reportAdded begins to watch the names that a list has added to the view.
func (m *Monitor) reportAdded(ctx context.Context) error {
	if len(m.added) == 0 {
		return nil
	}
	m.reportRecords(ctx, m.added, time.Time{})
	m.added = nil
	return m.save()
}
