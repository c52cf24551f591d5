package monitor

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"halden.example/halden/snapshot"
)

// A list that lacks a name may be only half written. So the name is dropped only with [Monitor.Forget], and the owner is then told.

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

// LeavesOut returns those of some names in a zone that the list does not cover. The apex may be "".
func (l *List) LeavesOut(names []snapshot.Name, apex snapshot.Name) (left []snapshot.Name) {
	for _, name := range names {
		if above(l.watched, name) == "" && !isBeside(name, apex) {
			left = append(left, name)
		}
	}
	return left
}

// Unlisted returns the names that the monitor watches only because an earlier list had them.
func (m *Monitor) Unlisted() []snapshot.Name { return m.unlisted }

// SetList changes what is watched, from the statement that the monitor has reached. If it fails, nothing has changed.
func (m *Monitor) SetList(l *List) error {
	left := l.LeavesOut(m.Names, m.apex)
	if m.view == nil { // the stored place will tell
		left = nil
	}
	if len(left) > 0 && !m.Forget {
		l = NewList(slices.Concat(l.names, left), l.expected)
	}
	err := checkLight(m.Light, len(l.names))
	if err != nil {
		return err
	}
	m.noteLeftOut(left)
	had, expected := m.watchedSet(), m.Expected
	m.useList(l)
	m.NewOnly, m.inZone, m.compared = true, false, false
	if m.view != nil {
		m.amendView(had, expected)
	}
	return nil
}

func (m *Monitor) useList(l *List) {
	m.Names, m.Expected, m.watched, m.listed = l.names, l.expected, l.watched, l.file
	m.forgetRecent()
}

// noteLeftOut takes the names that were watched, and that the present list leaves out.
func (m *Monitor) noteLeftOut(left []snapshot.Name) {
	if !m.Forget {
		m.unlisted = left
	} else if len(left) > 0 {
		text := fmt.Sprintf("no longer watched after statement %d: %s", m.at.Number, Several(left))
		if len(left) > fewNames {
			text += "\n" + strings.TrimSpace(namesFile(left))
		}
		m.Report(Event{Kind: Uncovered, Number: m.at.Number, Name: left[0].String(), Text: text})
	}
}

const fewNames = 5

// Several spells out the first few of some names, and counts the rest.
func Several(names []snapshot.Name) string {
	text := strings.Trim(fmt.Sprint(names[:min(len(names), fewNames)]), "[]")
	if len(names) > fewNames {
		text += fmt.Sprintf(" and %d more", len(names)-fewNames)
	}
	return text
}

// amendView looks only at the names that a list adds, or of which it expects other records, given the earlier list.
// What only that rested on stays until some of it changes: see [Monitor.around].
func (m *Monitor) amendView(had map[snapshot.Name]snapshot.Name, expected Expected) {
	unshown, kept := asSet(m.added), 0
	m.added = nil
	for _, name := range m.Names {
		same := had[name] != "" && reflect.DeepEqual(expected[name], m.Expected[name])
		if same {
			kept++
		}
		if !same || unshown[name] != "" {
			m.added = append(m.added, name)
		}
	}
	m.moved = true
	if m.Light {
		m.view = m.viewOf(m.view.Snapshot)
		return
	}
	m.view.expected = m.Expected
	m.view.watch(m.view.Snapshot, m.added)
	m.view.loose = m.view.loose || kept < len(had)
}

// takeNames claims a place that has just been loaded for the monitor's names. Watching starts here
// for those that it does not list, and for those of which a light one has no proof.
func (m *Monitor) takeNames(ctx context.Context) {
	stored := m.loadedNames
	m.loadedNames = ""
	lacks := func(name snapshot.Name) bool { return m.since[name] == unproved }
	if stored == m.namesFile() && !slices.ContainsFunc(m.Names, lacks) {
		return
	}
	before := namesIn(stored)
	left := (&List{watched: m.watchedSet()}).LeavesOut(before, m.findApex(ctx))
	m.noteLeftOut(left)
	if len(m.unlisted) > 0 {
		m.useList(NewList(slices.Concat(m.Names, left), m.Expected))
		m.view = m.viewOf(m.view.Snapshot)
	}
	had := asSet(before)
	m.added = slices.DeleteFunc(slices.Clone(m.Names), func(name snapshot.Name) bool { return m.NewOnly && had[name] != "" && !lacks(name) })
	m.moved = true
}

// namesIn reads what [namesFile] has written.
func namesIn(file string) (names []snapshot.Name) {
	for line := range strings.Lines(file) {
		name, err := snapshot.ParseName(strings.TrimSuffix(line, "\n"))
		if err == nil {
			names = append(names, name)
		}
	}
	return names
}

// reportAdded begins to watch the names that a list has added to the view.
func (m *Monitor) reportAdded(ctx context.Context) error {
	if len(m.added) == 0 {
		return nil
	}
	if m.Light {
		err := m.learn(ctx)
		if err != nil {
			return err
		}
	}
	m.reportRecords(ctx, m.added, time.Time{})
	m.added = nil
	m.saveIfMoved() // if that fails, so does the end of the pass
	return nil
}
