package primary

import (
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A recordReader returns the records of a transfer, one by one. A record's data is valid until the next call.
type recordReader func() (zone.WireRecord, error)

// assemble returns the zone that the records of a transfer make, and whether they were the whole zone. They are one of
//
//	SOA                                           nothing is new since base
//	SOA, records, SOA                             the whole zone
//	SOA, {old SOA, removed, new SOA, added}, SOA  steps from base, as in RFC 1995
func (c Config) assemble(read recordReader, base *snapshot.Snapshot, until *uint32) (_ *snapshot.Snapshot, isWhole bool, err error) {
	apex := c.Zone
	serial, err := firstSerial(read, apex)
	switch {
	case err != nil:
		return nil, false, err
	case base != nil && serial == serialOf(base, apex):
		return base, false, nil
	case base != nil && !zone.Newer(serial, serialOf(base, apex)):
		return nil, false, fmt.Errorf("the serial has gone back from %d to %d", serialOf(base, apex), serial)
	}
	second, err := read()
	if err != nil {
		return nil, false, err
	}
	if base != nil && second.Type == dns.TypeSOA {
		next, err := applySteps(read, second, base, serial, until)
		return next, false, err
	}
	whole, err := c.buildWhole(read, second, serial)
	return whole, true, err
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
