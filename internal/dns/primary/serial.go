package primary

import (
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A change by hand advances the published serial, and so takes the one that the primary
// will use next. That version must still be published, and DNS servers must take it for
// newer. So it goes out under the next free serial, unless it is signed.
//
// But a replica that is late must not undo a change by hand with a version that came before
// that change. So it raises a serial only if it can tell that the version was never published.

// A sighting is the published zone, and the serial that the primary had after that was read.
type sighting struct {
	published snapshot.Hash
	serial    uint32
}

// renumber returns what to publish for next, which was transferred after published was read.
// That is next itself, or next with a higher serial.
func (f *Follower) renumber(published, next *snapshot.Snapshot) *snapshot.Snapshot {
	apex := f.config.Zone
	was, now := zone.SOA(apex, published.Lookup(apex)), zone.SOA(apex, next.Lookup(apex))
	if was == nil {
		return next
	}
	last := f.last
	f.last = &sighting{published.Root(), now.Serial}
	switch {
	case zone.Newer(now.Serial, was.Serial) || zone.SealsOf(next).Any():
		return next
	case withSerial(next, apex, was.Serial).Root() == published.Root():
		return published
	case last == nil || !zone.Newer(now.Serial, last.serial):
		return next
	// Had it been published, a later change would have passed its serial, and altered the zone.
	case now.Serial == was.Serial || published.Root() == last.published:
		f.last = last // in case this try fails
		return withSerial(next, apex, was.Serial+1)
	}
	return next
}

// withSerial returns s, which is a zone, with another serial.
func withSerial(s *snapshot.Snapshot, apex snapshot.Name, serial uint32) *snapshot.Snapshot {
	soa := zone.SOA(apex, s.Lookup(apex))
	soa.Serial = serial
	_, r, _ := zone.Record(soa) // neither can fail, for the record was well-formed
	s, _ = zone.Apply(s, []snapshot.Edit{{Op: snapshot.Replace, Name: apex, Type: r.Type, Records: []snapshot.Record{r}}})
	return s
}
