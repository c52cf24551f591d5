package monitor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A light monitor's snapshot has only the names that its dependencies read. Each came by a proof, and every
// later edit of it has been applied. Servers prove only the head, so a name may come from a statement that the
// monitor has yet to reach. Until then, and for a name that it lacks, it reports each edit that could matter.

const (
	// MaxLightNames bounds [Monitor.Names] with [Monitor.Light]. Each takes several requests, so for more a whole copy is cheaper.
	MaxLightNames = 1000
	// Once it keeps this many names, it takes up no further one just because that is below a watched name.
	maxKept = 20 * MaxLightNames

	unproved    = math.MaxUint64
	lookups     = 8 // at once
	lightFormat = "halden-light-monitor/v1"
)

// A recorder notes the names that are read.
type recorder struct {
	*snapshot.Snapshot
	read map[snapshot.Name]bool
}

func (r recorder) Lookup(name snapshot.Name) []snapshot.Record {
	r.read[name] = true
	return r.Snapshot.Lookup(name)
}

// lightView also returns the names that the view reads, and notes as unproved those that the monitor lacks.
func (m *Monitor) lightView(s *snapshot.Snapshot) (*view, map[snapshot.Name]bool) {
	r := recorder{s, map[snapshot.Name]bool{}}
	v := &view{s, m.dependenciesOf(r, m.Names)}
	for name := range r.read {
		m.want(name)
	}
	return v, r.read
}

func (m *Monitor) want(name snapshot.Name) { m.since[name] = cmp.Or(m.since[name], unproved) }

// knownAt returns the statement at which the view has a name's records.
func (m *Monitor) knownAt(name snapshot.Name) uint64 {
	if since := m.since[name]; since != unproved {
		return max(since, m.at.Number)
	}
	return m.at.Number
}

// startLight begins at a statement at which all that it keeps is known.
func (m *Monitor) startLight(ctx context.Context) (err error) {
	head, err := m.Client.Head(ctx)
	if err != nil {
		return err
	}
	m.date(head)
	m.noteStamp(head.Certificate)
	m.noteFirst(head.Checkpoint)
	m.at, m.since = head.Checkpoint, map[snapshot.Name]uint64{}
	m.view = m.viewOf(snapshot.Empty())
	report := m.Report
	m.Report = func(e Event) {
		if e.Kind != Change { // watching has not begun
			report(e)
		}
	}
	for last := uint64(unproved); err == nil && m.at.Number < last; {
		if err = m.learn(ctx); err == nil {
			err = m.replay(ctx, slices.Max(slices.Collect(maps.Values(m.since))))
			last = slices.Max(slices.Collect(maps.Values(m.since)))
		}
	}
	if m.Report = report; err != nil {
		m.view = nil
		return err
	}
	m.reportRecords(ctx, m.Names, time.Time{})
	m.moved = true
	return nil
}

// learn fetches the names that are unproved, and in turn those that they lead to. Then it drops those that are no longer read.
func (m *Monitor) learn(ctx context.Context) error {
	for {
		done, err := m.learnSome(ctx)
		if done || err != nil {
			return err
		}
	}
}

// learnSome is a part of [Monitor.learn] that is short enough for the next statement to wait.
func (m *Monitor) learnSome(ctx context.Context) (done bool, _ error) {
	const rounds, perRound = 8, 8 * lookups
	for range rounds {
		v, read := m.lightView(m.view.Snapshot)
		m.view = v
		var wanted, unread []snapshot.Name
		for name, since := range m.since {
			if since == unproved {
				wanted = append(wanted, name)
			} else if !read[name] {
				unread = append(unread, name)
			}
		}
		if len(wanted) == 0 {
			return true, m.drop(unread)
		}
		err := m.fetch(ctx, wanted[:min(len(wanted), perRound)])
		if err != nil {
			return false, err
		}
	}
	m.view = m.viewOf(m.view.Snapshot)
	return false, nil
}

// reportCutShort tells the owner, once, of each name that leads to more than its budget.
func (m *Monitor) reportCutShort() {
	for _, name := range slices.Sorted(maps.Keys(m.view.cutShort)) {
		if !m.cutShort[name] {
			text := fmt.Sprintf("%v is not covered in full: its name servers and aliases lead to more names than a light monitor follows", name)
			m.Report(Event{Kind: Uncovered, Number: m.at.Number, Name: name.String(), Text: text})
		}
	}
	m.cutShort = m.view.cutShort
}

func (m *Monitor) fetch(ctx context.Context, names []snapshot.Name) error {
	answers := make([]*client.Answer, len(names))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	for i, name := range names {
		group.Go(func() error {
			answer, err := m.Client.Lookup(ctx, name)
			if outside, ok := errors.AsType[*client.OutsideError](err); ok { // a watched name may rest on it
				answer = &client.Answer{Name: name, Head: outside.Head}
			} else if err != nil {
				return fmt.Errorf("looking up %v: %w", name, err)
			}
			answers[i] = answer
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var edits []snapshot.Edit
	for _, a := range answers {
		if len(a.Records) > 0 {
			edits = append(edits, snapshot.Edit{Op: snapshot.Replace, Name: a.Name, Records: a.Records})
		}
	}
	s, err := edited(m.view.Snapshot, edits)
	if err != nil {
		return err
	}
	for _, a := range answers {
		m.since[a.Name] = a.Head.Number
	}
	m.view.Snapshot, m.moved = s, true
	return nil
}

func (m *Monitor) drop(names []snapshot.Name) error {
	var edits []snapshot.Edit
	for _, name := range names {
		edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: name})
		delete(m.since, name)
		m.moved = true
	}
	s, err := edited(m.view.Snapshot, edits)
	if err == nil {
		m.view.Snapshot = s
	}
	return err
}

// edited applies edits as the log does, whatever they make of the zone.
func edited(s *snapshot.Snapshot, edits []snapshot.Edit) (*snapshot.Snapshot, error) {
	if len(edits) == 0 {
		return s, nil
	}
	return s.Apply(snapshot.AppendChange(nil, snapshot.Change{Edits: edits}))
}

// takeEdits is [Monitor.take] for a light monitor.
func (m *Monitor) takeEdits(ctx context.Context, e *client.Entry) error {
	known := func(name snapshot.Name) bool { since, kept := m.since[name]; return kept && since < e.Number }
	edits, err := snapshot.EditsOf(e.Changes(), func(name []byte) bool { return known(snapshot.Name(name)) })
	if err != nil {
		return fmt.Errorf("statement %d: %w", e.Number, err)
	}
	s, err := edited(m.view.Snapshot, edits)
	if err != nil {
		return fmt.Errorf("statement %d: %w", e.Number, err)
	}
	old := m.view.dependencies
	made := m.advance(ctx, e, s)

	watcher := func(edit snapshot.Edit) snapshot.Name { return cmp.Or(old.onEdit(edit), m.view.onEdit(edit)) }
	edits, _ = snapshot.EditsOf(e.Changes(), func(name []byte) bool { // they have just been read
		return !known(snapshot.Name(name)) && watcher(snapshot.Edit{Name: snapshot.Name(name)}) != ""
	})
	edits = slices.DeleteFunc(edits, func(edit snapshot.Edit) bool { return watcher(edit) == "" })
	slices.SortStableFunc(edits, func(a, b snapshot.Edit) int { return zone.Compare(a.Name, b.Name) })
	for len(edits) > 0 {
		name := edits[0].Name
		event := Event{Kind: Change, Number: e.Number, Name: name.String(), Step: &Step{Entry: e}}
		if !m.isWatched(name) {
			event.For = watcher(edits[0]).String()
		}
		count := 1
		for count < len(edits) && edits[count].Name == name {
			count++
		}
		own := slices.DeleteFunc(edits[:count], func(edit snapshot.Edit) bool { return !m.Signatures && zone.IsSignersOwn(edit.Type) })
		edits = edits[count:]
		if len(own) > 0 {
			event.Time, event.Edits = made(), zone.FormatEdits(own)
			m.reportChange(name, event)
		}
		if len(m.since) < maxKept {
			m.want(name)
		}
	}
	return nil
}

// sealLight makes a light monitor's position of a whole one's: a line for each name that it keeps, with the statement of its proof, and an empty line before it.
func (m *Monitor) sealLight(place []byte) []byte {
	var data []byte
	for _, name := range slices.Sorted(maps.Keys(m.since)) {
		data = fmt.Appendln(data, m.since[name], name)
	}
	return disk.Seal(lightFormat, append(append(data, '\n'), place...))
}

// unsealLight returns no place if the file is damaged.
func unsealLight(file []byte) (since map[snapshot.Name]uint64, place []byte) {
	data, err := disk.Unseal(lightFormat, file)
	lines, place, _ := bytes.Cut(data, []byte("\n\n"))
	if err != nil {
		return nil, nil
	}
	since = map[snapshot.Name]uint64{}
	for line := range strings.SplitSeq(string(lines), "\n") {
		number, text, _ := strings.Cut(line, " ")
		name, err := snapshot.ParseName(text)
		if err == nil {
			since[name], err = strconv.ParseUint(number, 10, 64)
		}
		if err != nil {
			return nil, nil
		}
	}
	return since, place
}
