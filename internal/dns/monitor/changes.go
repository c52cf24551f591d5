package monitor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A view is a snapshot, and what in it bears on the watched names.
type view struct {
	*snapshot.Snapshot
	*dependencies
}

func newView(s *snapshot.Snapshot, watched []snapshot.Name) *view {
	return &view{s, newDependencies(s, watched)}
}

func (m *Monitor) isWatched(name snapshot.Name) bool {
	if m.watched == nil {
		m.watched = make(map[snapshot.Name]snapshot.Name, len(m.Names))
		for _, name := range m.Names {
			m.watched[name] = name
		}
	}
	return above(m.watched, name) != ""
}

// restedOn returns those records for which watcher gives a name, and one such name.
func restedOn(records []snapshot.Record, watcher func(snapshot.Record) snapshot.Name) (kept []snapshot.Record, watched snapshot.Name) {
	for _, r := range records {
		if name := watcher(r); name != "" {
			kept, watched = append(kept, r), name
		}
	}
	return kept, watched
}

// reportRecords reports the records of the watched names, and those that they rest on.
func (m *Monitor) reportRecords(made time.Time) {
	event := Event{Kind: Records, Number: m.at.Number, Time: made.UTC()}
	for _, name := range m.Names {
		event.Name, event.Added = name.String(), zone.Lines(name, m.view.Lookup(name))
		m.Report(event)
	}
	taken := func(name snapshot.Name, records []snapshot.Record) ([]snapshot.Record, snapshot.Name) {
		return restedOn(records, func(r snapshot.Record) snapshot.Name { return m.view.on(name, r) })
	}
	var owners []snapshot.Name
	for name, records := range m.view.All() {
		if kept, _ := taken(name, records); len(kept) > 0 && !m.isWatched(name) {
			owners = append(owners, name)
		}
	}
	slices.SortFunc(owners, zone.Compare)
	for _, name := range owners {
		kept, watcher := taken(name, m.view.Lookup(name))
		event.Name, event.For, event.Added = name.String(), watcher.String(), zone.Lines(name, kept)
		m.Report(event)
	}
}

// advance moves to the snapshot of the next statement. It reports every change at or
// below a watched name, and every change to what one of those rests on, before the
// statement or after it.
func (m *Monitor) advance(ctx context.Context, e *client.Entry, s *snapshot.Snapshot) {
	differences := slices.Collect(snapshot.Differences(m.view.Snapshot, s))
	old, next := m.view, &view{s, m.view.dependencies}
	if slices.ContainsFunc(differences, old.outdatedBy) {
		next = newView(s, m.Names)
	}
	m.at, m.view = e.Checkpoint, next
	slices.SortFunc(differences, func(a, b snapshot.Difference) int { return zone.Compare(a.Name, b.Name) })
	made := sync.OnceValue(func() time.Time { return m.Client.Date(ctx, e).UTC() })
	for _, d := range differences {
		watcher := func(r snapshot.Record) snapshot.Name { return cmp.Or(old.onChange(d, r), next.onChange(d, r)) }
		removed, first := restedOn(d.Removed(), watcher)
		added, second := restedOn(d.Added(), watcher)
		if len(removed)+len(added) == 0 {
			continue
		}
		event := Event{Kind: Change, Number: e.Number, Time: made(), Name: d.Name.String()}
		if !m.isWatched(d.Name) {
			event.For = cmp.Or(first, second).String()
		}
		event.Removed, event.Added = zone.Lines(d.Name, removed), zone.Lines(d.Name, added)
		m.Report(event)
	}
}
