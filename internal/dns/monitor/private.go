package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/internal/dns/light"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// On a private log, the monitor follows and stores the entries as it would any zone, whole or light. Its view has the clear
// records of the entries that the dependencies read. It reads under whichever key is in use, even one that no resolver should accept.

// MaxPrivateNames bounds [Monitor.Names] on a private log. Each takes a few passes, and a change to one has all opened again.
const MaxPrivateNames = 10_000

// sealed is what a view of a private log was opened from.
type sealed struct {
	logged  *snapshot.Snapshot
	zone    *reader.Zone                   // nil if logged has no head
	err     error                          // why not
	next    *reader.Zone                   // the same names under the announced key, or nil
	byLabel map[snapshot.Name]*reader.Step // those of zone
}

// logged returns the snapshot that the log's statements apply to.
func (v *view) logged() *snapshot.Snapshot {
	if v.sealed != nil {
		return v.sealed.logged
	}
	return v.Snapshot
}

// setLogged is for a snapshot that differs in nothing that the view has read, or after which the view is made again.
func (v *view) setLogged(s *snapshot.Snapshot) {
	if v.sealed != nil {
		v.sealed.logged = s
	} else {
		v.Snapshot = s
	}
}

// opened is the source that a zone is. A name that cannot be read seems to have no records.
type opened struct {
	zone  *reader.Zone
	light bool // an entry that is not read now cannot be had as it was when a later walk comes to it
}

func (o opened) Lookup(name snapshot.Name) []snapshot.Record {
	o.zone.ReadPast(name)
	if o.light {
		o.zone.ReadAround(name)
	}
	records, _ := o.zone.Lookup(name)
	return records
}

func (o opened) All() iter.Seq2[snapshot.Name, []snapshot.Record] { return o.zone.All() }

// logApex keeps to the one that the monitor has first seen, since a dishonest snapshot may have several. It may return "".
func (m *Monitor) logApex(s *snapshot.Snapshot) snapshot.Name {
	return cmp.Or(m.Private.LogApex(), m.provedApex, zone.FindApex(s))
}

// pathTo returns the names from the root down to an apex. A reader of proofs takes the first that has an SOA record.
func pathTo(logApex snapshot.Name) []snapshot.Name {
	return append([]snapshot.Name{"\x00"}, private.Steps("\x00", logApex)...)
}

// open returns the zone of a snapshot, in which nothing has been read yet.
func (m *Monitor) open(s *snapshot.Snapshot) (*reader.Zone, error) {
	logApex := m.logApex(s)
	if logApex == "" {
		return nil, private.ErrNoKey
	}
	for _, name := range pathTo(logApex) {
		if name != logApex && has(s.Lookup(name), dns.TypeSOA) {
			return nil, fmt.Errorf("%w: it has a second apex, %v, where a new reader would find other entries", private.ErrOtherZone, name)
		}
	}
	head, err := reader.HeadOf(logApex, reader.Whole(s))
	if err != nil {
		return nil, err
	}
	if !has(s.Lookup(logApex), dns.TypeSOA) {
		return nil, private.ErrBadHead
	}
	m.provedApex = logApex // the reader remembers none while it refuses the first head
	return m.Private.Under(head.Key.Key, head, m.entriesOf(s)), nil
}

func (m *Monitor) entriesOf(s *snapshot.Snapshot) reader.Entries {
	return func(label snapshot.Name) ([]snapshot.Record, bool) {
		since, kept := m.since[label]
		return s.Lookup(label), !m.Light || kept && since != unproved
	}
}

// privateView opens what it can with the passes at hand. It also returns the names of the log that it reads.
func (m *Monitor) privateView(s *snapshot.Snapshot) (*view, map[snapshot.Name]bool) {
	from, read := &sealed{logged: s, byLabel: map[snapshot.Name]*reader.Step{}}, map[snapshot.Name]bool{}
	if logApex := m.logApex(s); logApex != "" {
		for _, name := range pathTo(logApex) {
			read[name] = true
		}
	}
	from.zone, from.err = m.open(s)
	if from.err != nil {
		return &view{snapshot.Empty(), newDependencies(snapshot.Empty(), m.Names), from}, read
	}
	z := from.zone
	of := newDependencies(opened{z, m.Light}, m.Names)
	for _, step := range z.Steps() {
		from.byLabel[step.Label] = step
	}
	labels := z.Labels()
	if !z.Head.Next.IsZero() {
		from.next = m.Private.Under(z.Head.Next.Key, z.Head, m.entriesOf(s))
		from.next.ReadLike(z)
		labels = append(labels, from.next.Labels()...)
	}
	for _, label := range labels {
		read[label] = true
	}
	return &view{clearOf(z), of, from}, read
}

// clearOf returns all that has been read of a zone, which may be nil.
func clearOf(z *reader.Zone) *snapshot.Snapshot {
	if z == nil {
		return snapshot.Empty()
	}
	var edits []snapshot.Edit
	for name, records := range z.All() {
		edits = append(edits, snapshot.Edit{Op: snapshot.Replace, Name: name, Records: records})
	}
	s, err := edited(snapshot.Empty(), edits)
	if err == nil {
		return s
	}
	// Glue that fits an entry may be more than a name can have. That name then seems to have lost its records, which is reported.
	s = snapshot.Empty()
	for _, edit := range edits {
		next, _ := edited(s, []snapshot.Edit{edit})
		s = cmp.Or(next, s)
	}
	return s
}

// isTouchedBy reports whether a view of another snapshot could differ in more than the serial.
func (m *Monitor) isTouchedBy(s *snapshot.Snapshot) bool {
	from := m.view.sealed
	for d := range snapshot.Differences(from.logged, s) {
		if from.zone == nil || from.byLabel[d.Name] != nil {
			return true
		}
		if was := from.zone.Head; private.LogApex(was.Zone).Within(d.Name) {
			is, _ := private.ReadHead(d.Name, d.New)
			movesApex := has(d.Old, dns.TypeSOA) != has(d.New, dns.TypeSOA)
			if movesApex || is.Key != was.Key || is.Next != was.Next || m.isWatched(was.Zone) {
				return true
			}
		}
	}
	return false
}

// An alert waits so long for the passes of what a name has come to rest on.
const passesInStep = 2 * time.Second

// advancePrivately is [Monitor.advance] for a private log.
func (m *Monitor) advancePrivately(ctx context.Context, e *client.Entry, s *snapshot.Snapshot, made func() time.Time) {
	old := m.view
	if !m.isTouchedBy(s) {
		m.at = e.Checkpoint
		old.setLogged(s)
		m.admit(e.Time())
		return
	}
	fetching, cancel := context.WithTimeout(ctx, passesInStep)
	defer cancel()
	next := m.viewOf(s)
	for m.fetchPasses(fetching, next) {
		next = m.viewOf(s)
	}
	// Both sides read the same names, or each that a view begins or ceases to read would seem to have changed.
	before, _ := m.open(old.logged())
	after, _ := m.open(s)
	for _, z := range []*reader.Zone{before, after} {
		z.ReadLike(old.sealed.zone)
		z.ReadLike(next.sealed.zone)
	}
	step := &Step{Entry: e, OpenedBefore: before, OpenedAfter: after}
	if !m.Light {
		step.Before, step.After = old.logged(), s
	}
	m.at, m.view = e.Checkpoint, next
	m.reportKeys(old.sealed, made)
	m.reportBlindSwitch(old.sealed, made)
	m.noteUnknownNames()
	differences := slices.DeleteFunc(slices.Collect(snapshot.Differences(clearOf(before), clearOf(after))), func(d snapshot.Difference) bool {
		if isUnknown(after, d.Name) {
			m.noteUnknown(d.Name)
		}
		return isUnknown(before, d.Name) || isUnknown(after, d.Name)
	})
	m.reportDifferences(step, differences, old.dependencies, next.dependencies, made)
	m.reportBareNames(step, old.dependencies, made)
	m.reportAlarms(ctx)
}

// isUnknown reports whether the monitor lacks a pass or an entry for a name. The zone may be nil.
func isUnknown(z *reader.Zone, name snapshot.Name) bool {
	if z == nil {
		return false
	}
	_, err := z.Records(name)
	return errors.Is(err, reader.ErrNoPass) || errors.Is(err, light.ErrIncomplete)
}

// reportBareNames reports a name without records that comes or goes, and so hides a wildcard or lays one bare.
func (m *Monitor) reportBareNames(step *Step, old *dependencies, made func() time.Time) {
	before, after := step.OpenedBefore, step.OpenedAfter
	if before == nil || after == nil {
		return
	}
	for _, read := range after.Steps() {
		watched := above(old.hiders, read.Name)
		existed, err := before.Exists(read.Name)
		exists, unread := after.Exists(read.Name)
		if watched == "" || err != nil || unread != nil || existed == exists || len(opened{zone: before}.Lookup(read.Name))+len(opened{zone: after}.Lookup(read.Name)) > 0 {
			continue
		}
		event := Event{Kind: Change, Number: step.Entry.Number, Time: made(), Name: read.Name.String(), Step: step, Edits: []string{"; it has no names below it any more"}}
		if exists {
			event.Edits = []string{"; it now has names below it, so no wildcard above it stands for them"}
		}
		if !m.isWatched(read.Name) {
			event.For = watched.String()
		}
		m.reportChange(read.Name, event)
	}
}

// reportUnknownEntries reports the edits of the entries that a light monitor reads, and did not have before the statement.
func (m *Monitor) reportUnknownEntries(e *client.Entry, known func(snapshot.Name) bool, made func() time.Time) {
	from := m.view.sealed
	edits, _ := snapshot.EditsOf(e.Changes(), func(label []byte) bool { // they have just been read
		return from.byLabel[snapshot.Name(label)] != nil && !known(snapshot.Name(label))
	})
	for _, own := range zone.ByName(edits) {
		step := from.byLabel[own[0].Name]
		event := Event{Kind: Change, Number: e.Number, Time: made(), Name: step.Name.String(), Step: &Step{Entry: e, OpenedAfter: from.zone}}
		event.Edits = reader.FormatEdits(step.Name, step.Pass, own)
		if watched := m.view.onEdit(snapshot.Edit{Name: step.Name}); watched != "" && !m.isWatched(step.Name) {
			event.For = watched.String()
		}
		m.reportChange(step.Name, event)
	}
}

// regainPasses is for a stored place whose passes have been lost. Without them, the monitor cannot tell which edits to read.
func (m *Monitor) regainPasses(ctx context.Context) {
	for m.Private != nil && m.fetchPasses(ctx, m.view) {
		m.view = m.viewOf(m.view.logged())
	}
}

// learnPrivately fetches the passes that the view lacks, and for a light monitor the entries, until it lacks none that can be had.
func (m *Monitor) learnPrivately(ctx context.Context) error {
	if m.Light && m.logApex(m.view.logged()) == "" {
		err := m.fetchLogApex(ctx)
		if err != nil {
			return err
		}
	}
	for more := true; more; more = m.fetchPasses(ctx, m.view) {
		err := m.learnEntries(ctx)
		if err != nil {
			return err
		}
	}
	if m.fetchNextPasses(ctx) {
		return m.learnEntries(ctx)
	}
	return ctx.Err()
}

func (m *Monitor) learnEntries(ctx context.Context) error {
	if m.Light {
		return m.learnNames(ctx)
	}
	m.view = m.viewOf(m.view.logged())
	return nil
}

func (m *Monitor) fetchLogApex(ctx context.Context) error {
	proof, err := reader.Prove(ctx, m.Client, nil)
	if err != nil {
		return fmt.Errorf("asking for the name of the log's zone: %w", err)
	}
	m.provedApex, _ = light.Apex(proof.Partial) // which Prove has checked
	return m.fetch(ctx, []snapshot.Name{m.provedApex})
}
