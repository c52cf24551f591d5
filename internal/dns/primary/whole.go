package primary

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// readWhole hands on each record of a whole zone once, from the transfer's second record r on. The first was an SOA record with that serial.
func readWhole(read recordReader, r zone.WireRecord, apex snapshot.Name, serial uint32, take func(zone.WireRecord) error) error {
	for {
		err := take(r)
		if err != nil {
			return err
		}
		if r.Type == dns.TypeSOA {
			break
		}
		r, err = read()
		if err != nil {
			return err
		}
	}
	if last, ok := serialIn(r, apex); !ok || last != serial {
		return errors.New("the transfer does not end with the SOA record that it starts with")
	}
	return nil
}

// buildWhole returns the zone that [readWhole] reads. The records are dealt into piles as they arrive, and each pile is then read once.
func (c Config) buildWhole(read recordReader, second zone.WireRecord, serial uint32) (*snapshot.Snapshot, error) {
	apex, limit := c.Zone, c.limit()
	bad := func(err error) error { return fmt.Errorf("the transferred zone is bad: %w", err) }
	var all moves
	least := 0 // the bytes that the zone will take, if no record is repeated
	err := readWhole(read, second, apex, serial, func(r zone.WireRecord) error {
		all.add(snapshot.Add, r)
		least += len(r.Data) + 3
		if err := zone.CheckLimit(least, limit); err != nil {
			return bad(err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	whole, err := all.applyTo(c.emptyFor(least), apex, movedAtOnce, wholeRecords)
	if err == nil {
		err = zone.CheckLimit(whole.Size(), limit)
	}
	if err != nil {
		return nil, bad(err)
	}
	return whole, nil
}

// wholeRecords is the [rule] of a whole transfer. It ignores a record that is repeated, and gives each RRset its lowest TTL,
// as RFC 2181, section 5.2, has a receiver do. NSD serves two if its file has two.
func wholeRecords(records []snapshot.Record, moves []move) ([]snapshot.Record, error) {
	records = slices.Grow(records, len(moves))
	for _, m := range moves {
		records = append(records, m.Record)
	}
	slices.SortFunc(records, func(a, b snapshot.Record) int {
		return cmp.Or(cmp.Compare(a.Type, b.Type), bytes.Compare(a.Data, b.Data))
	})
	for start, end := 0, 0; start < len(records); start = end {
		lowest := records[start].TTL
		for ; end < len(records) && sameRRset(records[start], records[end]); end++ {
			lowest = min(lowest, records[end].TTL)
		}
		for i := start; i < end; i++ {
			records[i].TTL = lowest
		}
	}
	return slices.CompactFunc(records, snapshot.Record.Equal), nil
}
