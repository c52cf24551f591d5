package primary

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/bulk"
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
			return moves.applyTo(base, movedAtOnce)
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

// moves are the records that some steps remove and add, by the first byte of their names' paths. Each is
// op ‖ type ‖ TTL ‖ the lengths of its name and data ‖ name ‖ data, which leaves the collector nothing to visit.
type moves struct {
	bulk.Piles
	last []byte
}

const moveHeader = 1 + 2 + 4 + 1 + 4

type move struct {
	path uint64 // the start of it
	op   snapshot.Op
	name []byte
	snapshot.Record
}

func pathOf(name []byte) uint64 {
	sum := sha256.Sum256(name)
	return be.Uint64(sum[:])
}

func (m *moves) add(op snapshot.Op, r zone.WireRecord) {
	m.last = be.AppendUint32(append(be.AppendUint32(be.AppendUint16(append(m.last[:0], byte(op)), r.Type), r.TTL), byte(len(r.Name))), uint32(len(r.Data)))
	m.last = append(append(m.last, r.Name...), r.Data...)
	m.Add(byte(pathOf([]byte(r.Name))>>56), m.last)
}

// sortedMoves returns those of one list in order of path, in which a zone on disk is read page by page. Those of one name keep their order.
func sortedMoves(list []byte) (all []move) {
	for len(list) > 0 {
		name, size := list[moveHeader:][:list[7]], be.Uint32(list[8:])
		rest := list[moveHeader+len(name):]
		all = append(all, move{pathOf(name), snapshot.Op(list[0]), name, snapshot.Record{Type: be.Uint16(list[1:]), TTL: be.Uint32(list[3:]), Data: rest[:size]}})
		list = rest[size:]
	}
	slices.SortFunc(all, func(a, b move) int {
		if a.path != b.path {
			return cmp.Compare(a.path, b.path)
		}
		return cmp.Or(bytes.Compare(a.name, b.name), cap(b.name)-cap(a.name)) // an earlier one has more of the list behind it
	})
	return all
}

// movedAtOnce bounds the bytes of the moves that are in memory, but for one pile's.
const movedAtOnce = 64 << 20

// applyTo returns what the moves make of base, and leaves none. It applies about so many bytes of them at a time.
func (m *moves) applyTo(base *snapshot.Snapshot, atOnce int) (next *snapshot.Snapshot, err error) {
	next, apex := base, zone.FindApex(base)
	for pile := 0; pile < 256 && err == nil; {
		var group errgroup.Group
		var changes [256][]byte
		group.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
		for size := 0; pile < 256 && size < atOnce; pile++ {
			if list, change := m.Take(byte(pile)), &changes[pile]; list != nil {
				size += len(list)
				group.Go(func() (err error) {
					*change, err = changeOf(sortedMoves(list), base, apex)
					return err
				})
			}
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		next, err = next.Apply(bytes.Join(changes[:], nil))
	}
	return next, err
}

// changeOf returns a change that has the effect of sorted moves on base.
func changeOf(moves []move, base *snapshot.Snapshot, apex snapshot.Name) (_ []byte, err error) {
	var edits []snapshot.Edit
	for len(moves) > 0 {
		e := snapshot.Edit{Op: snapshot.Replace, Name: snapshot.Name(moves[0].name)}
		for e.Records = base.Lookup(e.Name); len(moves) > 0 && string(moves[0].name) == string(e.Name); moves = moves[1:] {
			if e.Records, err = moves[0].applyTo(e.Records); err != nil {
				return nil, err
			}
		}
		if len(e.Records) == 0 {
			e.Op = snapshot.Remove
		} else if !e.Name.Within(apex) {
			return nil, fmt.Errorf("%v is outside the zone %v", e.Name, apex)
		}
		edits = append(edits, e)
	}
	change := snapshot.AppendChange(nil, snapshot.Change{Edits: edits})
	_, err = snapshot.Empty().Weigh(change, 0) // an edit that overflows would do nothing
	return change, err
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
