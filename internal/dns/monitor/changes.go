package monitor

import (
	"cmp"
	"maps"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A view is a snapshot, and what in it bears on the watched names.
type view struct {
	*snapshot.Snapshot
	watched []snapshot.Name
	// below holds the names that have, or have had, records at or below a watched
	// name. The trie has no order by which to find them, so successive views share it.
	below        map[snapshot.Name]bool
	dependencies *dependencies // nil until it is needed
}

func newView(s *snapshot.Snapshot, watched []snapshot.Name) *view {
	v := &view{Snapshot: s, watched: watched, below: map[snapshot.Name]bool{}}
	for name := range s.All() {
		if v.isWatched(name) {
			v.below[name] = true
		}
	}
	return v
}

func (v *view) isWatched(name snapshot.Name) bool { return slices.ContainsFunc(v.watched, name.Within) }

// watcher returns a watched name that rests on a record of owner, or "".
func (v *view) watcher(owner snapshot.Name, r snapshot.Record) snapshot.Name {
	if v.dependencies == nil {
		v.dependencies = newDependencies(v.Snapshot)
		for _, name := range v.watched {
			v.dependencies.add(name, name)
		}
		for _, name := range slices.Sorted(maps.Keys(v.below)) {
			if len(v.Lookup(name)) > 0 {
				v.dependencies.add(name, v.watched[slices.IndexFunc(v.watched, name.Within)])
			}
		}
	}
	return cmp.Or(v.dependencies.on[rrset{owner, r.Type}], v.dependencies.on[rrset{owner, dns.TypeANY}])
}

// restedOn returns those of owner's records on which a watched name rests in any of
// the views, and one such name.
func restedOn(owner snapshot.Name, records []snapshot.Record, views ...*view) (kept []snapshot.Record, watcher snapshot.Name) {
	for _, r := range records {
		for _, v := range views {
			if name := v.watcher(owner, r); name != "" {
				kept, watcher = append(kept, r), name
				break
			}
		}
	}
	return kept, watcher
}

// reportRecords reports the records of the watched names, and those that they rest on.
func (m *Monitor) reportRecords(head *client.Entry) {
	event := Event{Kind: Records, Number: head.Number, Time: head.Time().UTC()}
	for _, name := range m.Names {
		event.Name, event.Added = name.String(), zone.Lines(name, m.view.Lookup(name))
		m.Report(event)
	}
	var owners []snapshot.Name
	for name, records := range m.view.All() {
		if m.view.isWatched(name) {
			continue
		}
		if kept, _ := restedOn(name, records, m.view); len(kept) > 0 {
			owners = append(owners, name)
		}
	}
	slices.SortFunc(owners, zone.Compare)
	for _, name := range owners {
		kept, watcher := restedOn(name, m.view.Lookup(name), m.view)
		event.Name, event.For, event.Added = name.String(), watcher.String(), zone.Lines(name, kept)
		m.Report(event)
	}
}

// advance moves to the snapshot of the next statement. It reports every change at or
// below a watched name, and every change to a record on which one of those rests,
// before the statement or after it.
func (m *Monitor) advance(e *client.Entry, s *snapshot.Snapshot) {
	differences := slices.Collect(snapshot.Differences(m.view.Snapshot, s))
	if m.at = e.Checkpoint; len(differences) == 0 {
		return
	}
	old, next := m.view, &view{Snapshot: s, watched: m.Names, below: m.view.below}
	for _, d := range differences {
		if next.isWatched(d.Name) {
			next.below[d.Name] = true
		}
	}
	m.view = next
	slices.SortFunc(differences, func(a, b snapshot.Difference) int { return zone.Compare(a.Name, b.Name) })
	for _, d := range differences {
		event := Event{Kind: Change, Number: e.Number, Time: e.Time().UTC(), Name: d.Name.String()}
		removed, added := d.Removed(), d.Added()
		if !next.isWatched(d.Name) {
			var first, second snapshot.Name
			removed, first = restedOn(d.Name, removed, old, next)
			added, second = restedOn(d.Name, added, old, next)
			if len(removed)+len(added) == 0 {
				continue
			}
			event.For = cmp.Or(first, second).String()
		}
		event.Removed, event.Added = zone.Lines(d.Name, removed), zone.Lines(d.Name, added)
		m.Report(event)
	}
}
