package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/dns/private/reader"
	"halden.example/halden/snapshot"
)

// A private log gives its registry these ways to keep an owner from reading a change: an entry that cannot be opened, a second apex or none,
// another key or none, records in the clear (otherkind.go), and a pass that it does not give. Each is an alarm. When the names can be read again, their records are reported.

// alarms are the state of that.
type alarms struct {
	raised   map[string]bool        // the states that have been reported, and still last
	withheld map[private.Key]error  // how the last request for passes under each key has failed
	unknown  map[snapshot.Name]bool // names whose changes may have been missed; false once they have been reported from a later statement
}

// nextPassesInPass bounds how long one pass of the monitor fetches under an announced key. There is a week for all of them.
const nextPassesInPass = 3 * time.Second

// fetchPasses reports whether it has got any that a view lacks.
func (m *Monitor) fetchPasses(ctx context.Context, v *view) (got bool) {
	got, err := m.fetchFor(ctx, v.sealed.zone)
	m.noteWithheld(v.sealed.zone, err)
	return got
}

// fetchNextPasses is like that, for the announced key. To run out of time is no failure while passes come.
func (m *Monitor) fetchNextPasses(ctx context.Context) (got bool) {
	fetching, cancel := context.WithTimeout(ctx, nextPassesInPass)
	defer cancel()
	got, err := m.fetchFor(fetching, m.view.sealed.next)
	if got && fetching.Err() != nil {
		err = nil
	}
	m.noteWithheld(m.view.sealed.next, err)
	return got
}

// fetchFor takes nil for a zone that lacks nothing.
func (m *Monitor) fetchFor(ctx context.Context, z *reader.Zone) (got bool, _ error) {
	if z == nil || len(z.Missing()) == 0 {
		return false, nil
	}
	err := m.Private.Fetch(ctx, z.Key, z.Missing())
	return slices.ContainsFunc(z.Missing(), z.HasPass), err
}

func (m *Monitor) noteWithheld(z *reader.Zone, err error) {
	if m.alarms.withheld == nil {
		m.alarms.withheld = map[private.Key]error{}
	}
	if z != nil && !errors.Is(err, context.Canceled) {
		m.alarms.withheld[z.Key] = err
	}
}

func (m *Monitor) noteUnknown(names ...snapshot.Name) {
	if m.alarms.unknown == nil {
		m.alarms.unknown = map[snapshot.Name]bool{}
	}
	for _, name := range names {
		m.alarms.unknown[name] = true
	}
}

// noteUnknownNames notes the watched names that the view cannot read.
func (m *Monitor) noteUnknownNames() {
	for _, name := range m.Names {
		if isUnknown(m.view.sealed.zone, name) {
			m.noteUnknown(name)
		}
	}
}

// noteUnreadAtPlace notes what cannot be read at a stored place, for whatever reason. The last run may have owed a report of it.
func (m *Monitor) noteUnreadAtPlace() {
	from := m.view.sealed
	if from == nil {
		return
	}
	isSameList := m.loadedNames == m.namesFile()
	if isSameList && from.zone != nil {
		m.noteUnknown(from.zone.Missing()...)
	}
	stored := map[string]bool{}
	for line := range strings.Lines(m.loadedNames) {
		stored[line] = true
	}
	for _, name := range m.Names {
		if stored[name.String()+"\n"] && (!m.canRead(name) || m.isAhead(name)) {
			m.noteUnknown(name)
		}
	}
}

// admit shows the view's head to the memory of keys, and returns an error if no resolver should use its key.
func (m *Monitor) admit(certified time.Time) error {
	if m.view.sealed.zone == nil {
		return nil
	}
	return m.Private.Admit(m.view.sealed.zone.Head, certified)
}

// reportKeys reports how the view's keys differ from earlier ones.
func (m *Monitor) reportKeys(old *sealed, made func() time.Time) {
	alarm := func(format string, a ...any) {
		m.changes++
		m.Report(Event{Kind: Alarm, Number: m.at.Number, Time: made(), Text: fmt.Sprintf(format, a...)})
	}
	if old.zone != nil && errors.Is(m.view.sealed.err, private.ErrNoKey) {
		alarm("the key for passes has been removed. No name can be read or resolved until the log has one again")
	}
	if m.view.sealed.zone == nil {
		return
	}
	is := m.view.sealed.zone.Head
	was := private.Head{Key: is.Key} // the first key is no news
	if old.zone != nil {
		was = old.zone.Head
	}
	switch early := m.admit(made()); {
	case early != nil:
		alarm("%v. Resolvers that knew the old key refuse this one, but a new resolver would take it", early)
	case is.Key.Key != was.Key.Key:
		alarm("the key for passes has changed from %s to %s", was.Key.Key.ID(), is.Key.Key.ID())
	}
	if !is.Next.IsZero() && is.Next != was.Next {
		alarm("the registry announces a new key for passes, %s, and dates that %s. The monitor fetches the new passes, and raises another alarm if it gets none",
			is.Next.Key.ID(), is.Next.Announced.Format(time.RFC3339))
	}
}

// reportBlindSwitch is for a light monitor that was off while a key was announced. Servers prove only the head, so it cannot learn what it has missed.
func (m *Monitor) reportBlindSwitch(old *sealed, made func() time.Time) {
	is := m.view.sealed.zone
	if is == nil || old.zone == nil || old.zone.Key == is.Key {
		return
	}
	if len(old.zone.Missing()) > 0 {
		return // which has had its own alarm
	}
	same := is.For()
	same.ReadLike(old.zone)
	if same.IsHidden() || slices.ContainsFunc(same.Labels(), m.isProvedLater) {
		m.changes++
		m.Report(Event{Kind: Alarm, Number: m.at.Number, Time: made(), Text: "this light monitor did not have the entries under the new key, and cannot tell what they said " +
			`from here until it caught up. Run "halden history" for each watched name and its name servers`})
	}
}

// reportWithheld is for the start. Without a pass the monitor cannot tell which edits to read, and the oracle may relent once it has gone past them.
func (m *Monitor) reportWithheld(ctx context.Context) {
	from := m.view.sealed
	if from != nil && from.zone != nil && len(from.zone.Missing()) > 0 {
		m.reportAlarms(ctx)
	}
}

// reportAlarms reports each state that keeps the view from being read, once for as long as it lasts.
func (m *Monitor) reportAlarms(ctx context.Context) {
	if m.Private == nil {
		return
	}
	from, lasting := m.view.sealed, map[string]bool{}
	alarm := func(state string, name snapshot.Name, reason error) {
		lasting[state] = true
		if m.alarms.raised[state] {
			return
		}
		event := Event{Kind: Alarm, Number: m.at.Number, Text: reason.Error()}
		if name != "" {
			event.Name = name.String()
		}
		m.changes++
		m.Report(event)
	}
	if errors.Is(from.err, private.ErrBadHead) || errors.Is(from.err, private.ErrOtherZone) {
		alarm("head", "", from.err)
	}
	for _, z := range []*reader.Zone{from.zone, from.next} {
		if z != nil && len(z.Missing()) > 0 && m.alarms.withheld[z.Key] != nil {
			alarm("withheld "+z.Key.ID(), "", m.alarms.withheld[z.Key])
		}
	}
	if from.zone != nil {
		m.noteUnknown(from.zone.Missing()...)
		_, err := from.zone.For().Walk(from.zone.Apex())
		if errors.Is(err, private.ErrNoApex) {
			alarm("apex", "", err)
		}
		for _, step := range from.zone.Steps() {
			if step.Err == private.ErrUnreadable {
				alarm("unreadable "+string(step.Name), step.Name, step.Err)
			}
		}
	}
	m.alarms.raised = lasting
	m.reportRegained(ctx)
}

// reportRegained reports the records once a name that was unknown can be read again.
// If its entries are from a later statement, the head may differ by then, so it reports them again when it gets there.
func (m *Monitor) reportRegained(ctx context.Context) {
	z, regained := m.view.sealed.zone, false
	if z == nil {
		return
	}
	for name, isUntold := range m.alarms.unknown {
		_, isReadable := z.For().Lookup(name)
		switch {
		case !isReadable:
		case m.isAhead(name):
			m.alarms.unknown[name] = false
			regained = regained || isUntold
		default:
			delete(m.alarms.unknown, name)
			regained = true
		}
	}
	if regained {
		m.changes++
		m.reportRecords(ctx, m.Names, time.Time{})
	}
}

// isAhead reports whether a light monitor reads a name from an entry of a statement that it has yet to reach. The view must have a zone.
func (m *Monitor) isAhead(name snapshot.Name) bool {
	return m.Light && slices.ContainsFunc(m.view.sealed.zone.For(name).Labels(), m.isProvedLater)
}

func (m *Monitor) isProvedLater(label snapshot.Name) bool { return m.since[label] > m.at.Number }

// checkReadable fails if changes could go unreported, for want of a key or a pass.
func (m *Monitor) checkReadable() error {
	from := m.view.sealed
	switch {
	case from == nil:
		return nil
	case from.err != nil:
		return from.err
	case len(from.zone.Missing()) > 0:
		return errors.Join(fmt.Errorf("changes to %v cannot be read", from.zone.Missing()[0]), m.alarms.withheld[from.zone.Key])
	}
	return nil
}

// canRead reports whether the view has a name's true records, as that of a public log always has.
func (m *Monitor) canRead(name snapshot.Name) bool {
	from := m.view.sealed
	if from == nil || from.zone == nil {
		return from == nil
	}
	_, shown := from.zone.Lookup(name)
	return shown
}

// beginPrivately is the rest of a first run's start, at a head of that time.
func (m *Monitor) beginPrivately(certified time.Time) error {
	if m.Private == nil {
		return nil
	}
	if errors.Is(m.view.sealed.err, reader.ErrPublic) {
		m.view = nil
		return reader.ErrPublic
	}
	m.reportKeys(new(sealed), certified.UTC)
	return nil
}
