package light

import (
	"errors"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A view reads a zone from a source. A name that cannot be read seems to have no records, so no result counts after an error.
type view struct {
	source source
	apex   snapshot.Name     // empty if the question is outside the zone
	top    []snapshot.Record // the apex's, which most answers read several times
	denier *zone.Denier      // nil if the zone is unsigned
	shape  *zone.Shape       // nil unless the source is the whole zone
	err    error             // the first ErrIncomplete, or else the first error
}

// viewFor finds the apex, which is the highest name at or above name that has an SOA record.
func viewFor(s source, name snapshot.Name) *view {
	z := &view{source: s}
	for _, above := range descent("\x00", name) {
		if records := z.lookup(above); has(records, dns.TypeSOA) && z.err == nil {
			z.apex = above
			z.top = records
			z.denier, z.err = zone.DenierAt(above, records)
			break
		}
	}
	return z
}

func (z *view) fail(err error) {
	if z.err == nil || errors.Is(err, ErrIncomplete) && !errors.Is(z.err, ErrIncomplete) {
		z.err = err
	}
}

// lookup returns only well-formed records.
func (z *view) lookup(name snapshot.Name) []snapshot.Record {
	if name == z.apex {
		return z.top
	}
	records, err := z.source.lookup(name)
	if err != nil {
		z.fail(err)
		return nil
	}
	return records
}

// descend returns the first delegation or DNAME record on the way down to a name in the zone, or else that name.
func (z *view) descend(name snapshot.Name) (at snapshot.Name, records []snapshot.Record) {
	for _, at = range descent(z.apex, name) {
		if records = z.lookup(at); z.isCut(at, records) || has(records, dns.TypeDNAME) {
			break
		}
	}
	return at, records
}

func (z *view) isCut(name snapshot.Name, records []snapshot.Record) bool {
	return name != z.apex && has(records, dns.TypeNS)
}

// descent lists the names from top down to a name within it.
func descent(top, name snapshot.Name) []snapshot.Name {
	names := append(make([]snapshot.Name, 0, 4), name)
	for len(name) > len(top) {
		name = name.Parent()
		names = append(names, name)
	}
	slices.Reverse(names)
	return names
}

func has(records []snapshot.Record, rrtype uint16) bool { return len(ofType(records, rrtype)) > 0 }

// ofType returns an RRset among a name's records, which are sorted by type.
func ofType(records []snapshot.Record, rrtype uint16) []snapshot.Record {
	for len(records) > 0 && records[0].Type != rrtype {
		records = records[1:]
	}
	for len(records) > 0 && records[len(records)-1].Type != rrtype {
		records = records[:len(records)-1]
	}
	return records
}

// target returns the name that is the data of an NS, CNAME or DNAME record. No label is as long as 'A'.
func target(r snapshot.Record) snapshot.Name {
	name := append(make([]byte, 0, 64), r.Data...)
	for i, c := range name {
		if 'A' <= c && c <= 'Z' {
			name[i] += 'a' - 'A'
		}
	}
	return snapshot.Name(name)
}
