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
	p, at := patch{base: base, names: map[snapshot.Name][]snapshot.Record{}}, serialOf(base, apex)
	// half takes soa and the records up to the next SOA record, which it leaves in soa.
	half := func(take func(zone.WireRecord) error) (err error) {
		for {
			if !p.closed {
				if err := take(soa); err != nil {
					return err
				}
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
			return p.result()
		}
		p.closed = p.closed || until != nil && at == *until
		if err := half(p.remove); err != nil {
			return nil, err
		}
		var ok bool
		if at, ok = serialIn(soa, apex); !ok {
			return nil, fmt.Errorf("a step has a bad SOA record, at %v", soa.Name)
		}
		if err := half(p.add); err != nil {
			return nil, err
		}
	}
}

// A patch is a zone with the changes of some steps. It refuses a change that has
// no effect, for then the base is not the zone that the primary takes it for.
type patch struct {
	base   *snapshot.Snapshot
	names  map[snapshot.Name][]snapshot.Record // all the records of each name that has changed
	closed bool                                // further steps are read, and left out
}

// find returns the records of r's name, and the place of r among them, or -1.
func (p *patch) find(r zone.WireRecord) ([]snapshot.Record, int) {
	records, changed := p.names[r.Name]
	if !changed {
		records = p.base.Lookup(r.Name)
	}
	return records, slices.IndexFunc(records, func(other snapshot.Record) bool { return other.Type == r.Type && bytes.Equal(other.Data, r.Data) })
}

func (p *patch) remove(r zone.WireRecord) error {
	records, i := p.find(r)
	if i < 0 {
		return misfit("lacks", r)
	}
	p.names[r.Name] = slices.Delete(records, i, i+1)
	return nil
}

func (p *patch) add(r zone.WireRecord) error {
	records, i := p.find(r)
	switch {
	case i >= 0:
		return misfit("already has", r)
	case slices.ContainsFunc(records, func(other snapshot.Record) bool { return sameRRset(other, r.Record) && other.TTL != r.TTL }):
		return misfit("has another TTL beside", r)
	case len(records) > snapshot.MaxRecords/3:
		return fmt.Errorf("%v: %w", r.Name, snapshot.ErrOverflow)
	}
	p.names[r.Name] = append(records, r.Record)
	return nil
}

func misfit(how string, r zone.WireRecord) error {
	return fmt.Errorf("the steps do not fit the zone that they start from, which %s %.300s", how, zone.Text(r.Name, r.Record))
}

func (p *patch) result() (*snapshot.Snapshot, error) {
	apex := zone.FindApex(p.base)
	var edits []snapshot.Edit
	for name, records := range p.names {
		e := snapshot.Edit{Op: snapshot.Replace, Name: name, Records: records}
		if len(records) == 0 {
			e.Op = snapshot.Remove
		} else if !name.Within(apex) {
			return nil, fmt.Errorf("%v is outside the zone %v", name, apex)
		}
		edits = append(edits, e)
	}
	change := snapshot.AppendChange(nil, snapshot.Change{Edits: edits})
	if _, err := snapshot.Empty().Weigh(change, 0); err != nil { // an edit that overflows would do nothing
		return nil, err
	}
	return p.base.Apply(change)
}
