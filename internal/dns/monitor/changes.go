package monitor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A view is a snapshot, and what in it bears on the watched names.
type view struct {
	*snapshot.Snapshot
	*dependencies
}

// viewOf returns the monitor's view of a snapshot.
func (m *Monitor) viewOf(s *snapshot.Snapshot) *view {
	if m.Light {
		v, _ := m.lightView(s)
		return v
	}
	return &view{s, m.dependenciesOf(s, m.Names)}
}

// around returns the dependencies before and after some differences, which lead to s. Outside
// the watched names, both take the differences just as new ones would.
func (m *Monitor) around(differences []snapshot.Difference, s *snapshot.Snapshot) (old, next *dependencies) {
	old = m.view.dependencies
	outdating := slices.DeleteFunc(slices.Clone(differences), func(d snapshot.Difference) bool { return !old.outdatedBy(d) })
	anew := slices.ContainsFunc(outdating, func(d snapshot.Difference) bool { return m.Light || !old.canExtend(d) })
	if !anew && len(outdating) > 0 {
		old.extend(s, outdating)
	}
	if old.loose && slices.ContainsFunc(differences, func(d snapshot.Difference) bool { return old.touchedBy(d) && !m.isWatched(d.Name) }) {
		old, anew = m.dependenciesOf(m.view.Snapshot, m.Names), len(outdating) > 0
	}
	if anew {
		return old, m.viewOf(s).dependencies
	}
	return old, old
}

func (m *Monitor) isWatched(name snapshot.Name) bool { return above(m.watchedSet(), name) != "" }

func (m *Monitor) watchedSet() map[snapshot.Name]snapshot.Name {
	if m.watched == nil {
		m.watched = asSet(m.Names)
	}
	return m.watched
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

// reportRecords reports the records of some of the watched names, those below them, and those that they rest on.
func (m *Monitor) reportRecords(ctx context.Context, names []snapshot.Name, made time.Time) {
	event, of := Event{Kind: Records, Time: made.UTC()}, m.view.dependencies
	if len(names) < len(m.Names) {
		of = m.dependenciesOf(m.view.Snapshot, names)
	}
	shown := make(map[snapshot.Name]bool, len(names))
	apex := m.findApex(ctx)
	for _, name := range names {
		if isBeside(name, apex) { // the pass will fail for it
			continue
		}
		event.Number, shown[name] = m.knownAt(name), true
		event.Name, event.Added = name.String(), zone.Lines(name, m.view.Lookup(name))
		event.Below = m.delegationAbove(name)
		m.Report(event)
	}
	event.Below = ""
	taken := func(name snapshot.Name, records []snapshot.Record) ([]snapshot.Record, snapshot.Name) {
		return restedOn(records, func(r snapshot.Record) snapshot.Name { return of.on(name, r) })
	}
	var owners []snapshot.Name
	for name, records := range m.view.All() {
		if shown[name] {
			continue
		}
		if kept, _ := taken(name, records); len(kept) > 0 {
			owners = append(owners, name)
		}
	}
	slices.SortFunc(owners, zone.Compare)
	for _, name := range owners {
		kept, watcher := taken(name, m.view.Lookup(name))
		event.Number = m.knownAt(name)
		event.Name, event.For, event.Added = name.String(), "", zone.Lines(name, kept)
		if !m.isWatched(name) {
			event.For = watcher.String()
		}
		m.Report(event)
	}
}

// delegationAbove returns the highest delegation above a name that has no records, or "".
func (m *Monitor) delegationAbove(name snapshot.Name) (cut string) {
	if len(m.view.Lookup(name)) > 0 {
		return ""
	}
	for name != name.Parent() {
		name = name.Parent()
		records := m.view.Lookup(name)
		if has(records, dns.TypeSOA) {
			break
		} else if has(records, dns.TypeNS) {
			cut = name.String()
		}
	}
	return cut
}

// advance moves to the snapshot of the next statement. It reports every change at or
// below a watched name, and every change to what one of those rests on, before the
// statement or after it. It returns the statement's date, which is fetched once if it is needed.
func (m *Monitor) advance(ctx context.Context, e *client.Entry, s *snapshot.Snapshot) (made func() time.Time) {
	differences := slices.Collect(snapshot.Differences(m.view.Snapshot, s))
	when := sync.OnceValue(func() period { return periodOf(ctx, m.Client, e, m.stamped) })
	if m.first.Number == 0 {
		m.noteFirst(e.Checkpoint)
	}
	m.reportEndedLapses(ctx, e, differences, when)
	old, next := m.around(differences, s)
	for _, d := range differences {
		if next.calendar.has(d.Name) || next.apexes[d.Name] != "" || next.touchedBy(d) {
			next.calendar.enter(d.Name, d.New)
		}
	}
	step := &Step{Entry: e}
	if !m.Light {
		step.Before, step.After = m.view.Snapshot, s
	}
	signer := newSigner(m.view.Snapshot, s, differences)
	m.at, m.view, m.moved = e.Checkpoint, &view{s, next}, true
	m.remember(differences)
	made = sync.OnceValue(func() time.Time { return m.Client.Date(ctx, e).UTC() })
	differences = slices.DeleteFunc(differences, func(d snapshot.Difference) bool { return !old.touchedBy(d) && !next.touchedBy(d) })
	if signer.lostKey {
		differences = append(differences, m.view.signedAsBefore(differences)...)
	}
	slices.SortFunc(differences, func(a, b snapshot.Difference) int { return zone.Compare(a.Name, b.Name) })
	spoilt := signer.spoilt(differences, when)
	for i, d := range differences {
		watcher := func(r snapshot.Record) snapshot.Name { return cmp.Or(old.onChange(d, r), next.onChange(d, r)) }
		removed, first := restedOn(d.Removed(), watcher)
		added, second := restedOn(d.Added(), watcher)
		if !m.Signatures {
			removed, added = ofSubstance(removed, spoilt[i]), ofSubstance(added, spoilt[i])
		}
		if len(removed)+len(added) == 0 && !(signer.lostKey && len(spoilt[i]) > 0) {
			continue
		}
		event := Event{Kind: Change, Number: e.Number, Name: d.Name.String(), Step: step, Text: describeSpoilt(spoilt[i], when)}
		alarming := losesLastServer(d) || len(spoilt[i]) > 0
		if expected := m.Expected[d.Name]; expected != nil && !expected.departs(&event, d.Name, d.New) && !alarming {
			continue
		}
		event.Time = made()
		if !m.isWatched(d.Name) {
			event.For = cmp.Or(first, second, next.onSignatures(d)).String()
		}
		event.Removed, event.Added = zone.Lines(d.Name, removed), zone.Lines(d.Name, added)
		m.reportChange(d.Name, event)
	}
	m.noteStamp(e.Certificate)
	m.showZone()
	return made
}

// showZone calls [Monitor.Reached].
func (m *Monitor) showZone() {
	if m.Reached != nil && !m.Light {
		m.Reached(m.at.Number, m.view.Snapshot)
	}
}

func (m *Monitor) reportChange(name snapshot.Name, event Event) {
	if !m.compared && len(event.Unexpected)+len(event.Missing) > 0 {
		if m.departed == nil {
			m.departed = map[snapshot.Name]bool{}
		}
		m.departed[name] = true
	}
	m.changes++
	m.Report(event)
}
