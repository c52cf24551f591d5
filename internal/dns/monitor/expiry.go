package monitor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A signature expires without any edit. So the monitor notes when the signatures of each name that matters next
// begin or end, and judges them when the log's stamps pass that time. A lapse is a state: each run reports it again.

// A calendar says when to look at which name's signatures.
type calendar struct {
	unread   map[snapshot.Name]bool  // new here, or edited since the last look
	next     map[snapshot.Name]int64 // in Unix seconds
	earliest int64                   // no later than any of next
}

func newCalendar() calendar {
	return calendar{unread: map[snapshot.Name]bool{}, next: map[snapshot.Name]int64{}}
}

// enter has a name looked at soon, if it is signed.
func (c *calendar) enter(name snapshot.Name, records []snapshot.Record) {
	delete(c.next, name)
	if has(records, dns.TypeRRSIG) {
		c.unread[name] = true
	}
}

func (c *calendar) has(name snapshot.Name) bool { return c.unread[name] || c.next[name] != 0 }

// turnTo returns the names that have a signature which is out of date at a time, or has begun since the last look.
func (c *calendar) turnTo(at time.Time, s *snapshot.Snapshot) (doubtful []snapshot.Name) {
	look := func(name snapshot.Name, isDue bool) {
		allCurrent, next := zone.DatesAt(s.Lookup(name), at)
		if isDue || !allCurrent {
			doubtful = append(doubtful, name)
		}
		delete(c.next, name)
		if !next.IsZero() {
			c.next[name] = next.Unix()
			c.earliest = min(c.earliest, next.Unix())
		}
	}
	if c.earliest <= at.Unix() {
		c.earliest = at.AddDate(1, 0, 0).Unix()
		for name, next := range c.next {
			if next <= at.Unix() {
				look(name, true)
			} else {
				c.earliest = min(c.earliest, next)
			}
		}
	}
	for name := range c.unread {
		look(name, false)
	}
	c.unread = map[snapshot.Name]bool{}
	slices.SortFunc(doubtful, zone.Compare)
	return doubtful
}

// reportLapses judges the view, if the monitor has its statement's own stamp.
func (m *Monitor) reportLapses(ctx context.Context) {
	if m.stamped == nil || m.stamped.Number != m.at.Number || m.isAheadInPart() {
		return
	}
	at, keys := time.UnixMilli(m.stamped.Time), &keyring{zone: m.view.Snapshot}
	for _, name := range m.view.calendar.turnTo(at, m.view.Snapshot) {
		m.reportLapse(ctx, name, keys, period{at, at})
	}
}

// isAheadInPart reports whether a light monitor has some name from a statement that it has yet to reach.
func (m *Monitor) isAheadInPart() bool {
	for since := range maps.Values(m.since) {
		if since != unproved && since > m.at.Number {
			return true
		}
	}
	return false
}

// reportEndedLapses comes before the view takes a statement's differences. Those may renew a signature too late, while the monitor was away.
func (m *Monitor) reportEndedLapses(ctx context.Context, e *client.Entry, differences []snapshot.Difference, when func() period) {
	keys := &keyring{zone: m.view.Snapshot}
	for _, d := range differences {
		if !m.view.calendar.has(d.Name) {
			continue
		}
		allCurrent, _ := zone.DatesAt(d.Old, e.Time())
		if !allCurrent {
			m.reportLapse(ctx, d.Name, keys, when())
		}
	}
}

// reportLapse reports those of a name's watched RRsets that the zone's keys have signed, and that validators refuse by a time.
func (m *Monitor) reportLapse(ctx context.Context, name snapshot.Name, keys *keyring, when period) {
	if m.isOldZone(ctx, name, keys, when.by) {
		return
	}
	records := keys.zone.Lookup(name)
	_, apexKeys := keys.keysFor(name)
	var lapsed []uint16
	for _, rrtype := range m.watchedTypes(name, keys) {
		if !apexKeys.Validate(name, records, rrtype, when.by) && apexKeys.HaveSigned(name, records, rrtype) {
			lapsed = append(lapsed, rrtype)
		}
	}
	if len(lapsed) > 0 && m.view.loose && !m.isWatched(name) { // perhaps nothing rests on it any more
		m.view = m.viewOf(m.view.Snapshot)
		watched := m.watchedTypes(name, keys)
		lapsed = slices.DeleteFunc(lapsed, func(rrtype uint16) bool { return !slices.Contains(watched, rrtype) })
	}
	if len(lapsed) == 0 {
		return
	}
	signatures := slices.DeleteFunc(slices.Clone(records), func(r snapshot.Record) bool { return !slices.Contains(lapsed, r.Covers()) })
	text := fmt.Sprintf("%s They were signed until %s.", describeSpoilt(lapsed, func() period { return when }), zone.ExpiryOf(signatures).Format(time.RFC3339))
	if m.lapses[name] == text {
		return
	}
	if m.lapses == nil {
		m.lapses = map[snapshot.Name]string{}
	}
	m.lapses[name] = text
	event := Event{Kind: Unexpected, Number: m.at.Number, Name: name.String(), Text: text}
	if !m.isWatched(name) {
		event.For = m.view.watcherOf(name, records, lapsed[0]).String()
	}
	m.changes++
	m.Report(event)
}

// watchedTypes returns the types at a name whose signatures a validator needs, and on which a watched name rests.
func (m *Monitor) watchedTypes(name snapshot.Name, keys *keyring) (types []uint16) {
	records := keys.zone.Lookup(name)
	for _, r := range records {
		provesNoDS := r.Type == dns.TypeNSEC && has(records, dns.TypeNS) && !has(records, dns.TypeDS) && keys.mustSign(name, dns.TypeDS)
		isNeeded := provesNoDS || keys.mustSign(name, r.Type)
		if isNeeded && !slices.Contains(types, r.Type) && m.view.watcherOf(name, records, r.Type) != "" {
			types = append(types, r.Type)
		}
	}
	return types
}

// watcherOf returns a watched name that rests on the signature of an RRset, or "".
func (b *dependencies) watcherOf(name snapshot.Name, records []snapshot.Record, rrtype uint16) snapshot.Name {
	switch {
	case rrtype == dns.TypeNSEC:
		rrtype = dns.TypeDS // which it denies
	case rrtype == dns.TypeDNSKEY && has(records, dns.TypeSOA):
		rrtype = dns.TypeDNAME // which every name below the apex rests on
	}
	return b.on(name, snapshot.Record{Type: rrtype})
}

// isOldZone reports whether the zone's own keys had expired before this run's first statement. Then the log replays an old zone, or an earlier run has said so.
func (m *Monitor) isOldZone(ctx context.Context, name snapshot.Name, keys *keyring, at time.Time) bool {
	apex, apexKeys := keys.keysFor(name)
	if apex == "" {
		return false
	}
	if keys.isOld == nil {
		records := keys.zone.Lookup(apex)
		ofKeys := slices.DeleteFunc(slices.Clone(records), func(r snapshot.Record) bool { return r.Covers() != dns.TypeDNSKEY })
		keys.isOld = new(!apexKeys.Validate(apex, records, dns.TypeDNSKEY, at) && zone.ExpiryOf(ofKeys).Before(m.dateOfFirst(ctx)))
	}
	return *keys.isOld
}

// noteFirst takes the statement at which this run begins, with its stamp if that is at hand.
func (m *Monitor) noteFirst(at cosign.Checkpoint) {
	m.first = at
	if m.stamped != nil && m.stamped.Checkpoint == at {
		m.firstStamp = m.stamped
	}
}

// dateOfFirst returns the stamp of this run's first statement, or the zero time if no server gives it.
func (m *Monitor) dateOfFirst(ctx context.Context) time.Time {
	if m.firstStamp == nil {
		m.firstStamp, _ = m.Client.Certificate(ctx, m.first)
	}
	if m.firstStamp == nil {
		return time.Time{}
	}
	return time.UnixMilli(m.firstStamp.Time)
}
