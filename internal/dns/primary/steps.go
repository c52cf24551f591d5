package primary

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// applySteps reads the steps of an IXFR that ends at the serial last, from their first record soa on, and returns
// what they make of base, or what those up to the serial until do. Its cost follows the steps, and not the zone.
func applySteps(read recordReader, soa zone.WireRecord, base *snapshot.Snapshot, last uint32, until *uint32) (*snapshot.Snapshot, error) {
	apex := zone.FindApex(base)
	var moves moves
	at, closed := serialOf(base, apex), false // once closed, further steps are read, and left out
	// half takes soa and the records up to the next SOA record, which it leaves in soa.
	half := func(op snapshot.Op) (err error) {
		for {
			if !closed {
				moves.add(op, soa)
			}
			if soa, err = read(); err != nil || soa.Type == dns.TypeSOA {
				return err
			}
		}
	}
	for {
		if from, ok := serialIn(soa, apex); !ok || from != at {
			return nil, fmt.Errorf("a step starts at serial %d, not %d", from, at)
		}
		if at == last {
			return moves.applyTo(base, apex, movedAtOnce, fitSteps)
		}
		closed = closed || until != nil && at == *until
		if err := half(snapshot.Remove); err != nil {
			return nil, err
		}
		var ok bool
		if at, ok = serialIn(soa, apex); !ok {
			return nil, fmt.Errorf("a step has a bad SOA record, at %v", soa.Name)
		}
		if err := half(snapshot.Add); err != nil {
			return nil, err
		}
	}
}

// fitSteps is the [rule] of an IXFR.
func fitSteps(records []snapshot.Record, moves []move) (_ []snapshot.Record, err error) {
	for _, m := range moves {
		records, err = m.applyTo(records)
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

// applyTo refuses a move that has no effect, for then the base is not the zone that the primary takes it for.
func (m move) applyTo(records []snapshot.Record) ([]snapshot.Record, error) {
	misfit := func(how string) error {
		return fmt.Errorf("the steps do not fit the zone that they start from, which %s %.300s", how, zone.Text(snapshot.Name(m.name), m.Record))
	}
	switch i := slices.IndexFunc(records, func(r snapshot.Record) bool { return r.Type == m.Type && bytes.Equal(r.Data, m.Data) }); {
	case m.op == snapshot.Remove && i < 0:
		return nil, misfit("lacks")
	case m.op == snapshot.Remove:
		return slices.Delete(records, i, i+1), nil
	case i >= 0:
		return nil, misfit("already has")
	case slices.ContainsFunc(records, func(r snapshot.Record) bool { return sameRRset(r, m.Record) && r.TTL != m.TTL }):
		return nil, misfit("has another TTL beside")
	case len(records) > snapshot.MaxRecords/3:
		return nil, fmt.Errorf("%v: %w", snapshot.Name(m.name), snapshot.ErrOverflow)
	}
	return append(records, m.Record), nil
}
