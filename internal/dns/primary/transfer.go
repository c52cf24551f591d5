package primary

import (
	"errors"
	"fmt"
	"iter"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A recordReader returns the records of a transfer, one by one.
type recordReader func() (zone.WireRecord, error)

// assemble returns the zone that the records of a transfer make. They are one of
//
//	SOA                                           nothing is new since base
//	SOA, records, SOA                             the whole zone
//	SOA, {old SOA, removed, new SOA, added}, SOA  steps from base, as in RFC 1995
func assemble(read recordReader, apex snapshot.Name, base *snapshot.Snapshot, until *uint32, limit snapshot.Limit) (*snapshot.Snapshot, error) {
	serial, err := firstSerial(read, apex)
	switch {
	case err != nil:
		return nil, err
	case base != nil && serial == serialOf(base, apex):
		return base, nil
	case base != nil && !zone.Newer(serial, serialOf(base, apex)):
		return nil, fmt.Errorf("the serial has gone back from %d to %d", serialOf(base, apex), serial)
	}
	r, err := read()
	if err == nil && base != nil && r.Type == dns.TypeSOA {
		return applySteps(read, r, base, serial, until)
	}
	b := zone.Builder{Limit: limit, Spill: true}
	for ; err == nil; r, err = read() {
		if err := b.AddUnchecked(r.Name, r.Record); err != nil {
			return nil, fmt.Errorf("the transferred zone is bad: %w", err)
		}
		if r.Type == dns.TypeSOA {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	if last, ok := serialIn(r, apex); !ok || last != serial {
		return nil, errors.New("the transfer does not end with the SOA record that it starts with")
	}
	whole, err := b.Snapshot()
	if err != nil {
		return nil, fmt.Errorf("the transferred zone is bad: %w", err)
	}
	return withLowestTTLs(whole)
}

// withLowestTTLs gives each RRset one TTL, as RFC 2181, section 5.2, has a receiver do. NSD serves two if its file has two.
func withLowestTTLs(s *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	var edits []snapshot.Edit
	for more := range snapshot.Spread(snapshot.Empty(), s, lowerTTLs) {
		edits = append(edits, more...)
	}
	if edits == nil {
		return s, nil
	}
	return zone.Apply(s, edits)
}

func lowerTTLs(names iter.Seq[snapshot.Difference]) (edits []snapshot.Edit) {
	for d := range names {
		name, records := d.Name, d.New
		for start, end := 0, 0; start < len(records); start = end {
			lowest := records[start].TTL
			for ; end < len(records) && sameRRset(records[start], records[end]); end++ {
				lowest = min(lowest, records[end].TTL)
			}
			for _, r := range records[start:end] {
				if r.TTL != lowest {
					r.TTL = lowest
					edits = append(edits, snapshot.Edit{Op: snapshot.Add, Name: name, Records: []snapshot.Record{r}})
				}
			}
		}
	}
	return edits
}

func sameRRset(a, b snapshot.Record) bool { return a.Type == b.Type && a.Covers() == b.Covers() }

// firstSerial reads the SOA record with which every answer starts.
func firstSerial(read recordReader, apex snapshot.Name) (uint32, error) {
	first, err := read()
	serial, ok := serialIn(first, apex)
	if err == nil && !ok {
		err = fmt.Errorf("the primary did not send the zone: its answer does not start with the SOA record of %v", apex)
	}
	return serial, err
}

// serialIn returns the serial of r, if that is the zone's SOA record.
func serialIn(r zone.WireRecord, apex snapshot.Name) (uint32, bool) {
	if soa := zone.SOA(r.Name, []snapshot.Record{r.Record}); soa != nil && r.Name == apex {
		return soa.Serial, true
	}
	return 0, false
}
