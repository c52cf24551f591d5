package primary

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// moves are the records that a transfer removes and adds, by the first byte of their names' paths. Each is
// path ‖ op ‖ type ‖ TTL ‖ the lengths of its name and data ‖ name ‖ data, which leaves the collector nothing to visit.
type moves struct {
	bulk.Piles
	name    snapshot.Name // of the last one
	path    uint64        // the start of that name's
	scratch []byte
}

const moveHeader = 8 + 1 + 2 + 4 + 1 + 4

type move struct {
	op   snapshot.Op
	name []byte
	snapshot.Record
}

func (m *moves) add(op snapshot.Op, r zone.WireRecord) {
	if r.Name != m.name {
		path := sha256.Sum256([]byte(r.Name))
		m.name, m.path = r.Name, be.Uint64(path[:])
	}
	data := append(be.AppendUint64(m.scratch[:0], m.path), byte(op))
	data = be.AppendUint32(be.AppendUint16(data, r.Type), r.TTL)
	data = be.AppendUint32(append(data, byte(len(r.Name))), uint32(len(r.Data)))
	m.scratch = append(append(data, r.Name...), r.Data...)
	m.Add(byte(m.path>>56), m.scratch)
}

// firstMove returns the move with which a pile starts, and its size.
func firstMove(pile []byte) (move, int) {
	nameEnd := moveHeader + int(pile[15])
	end := nameEnd + int(be.Uint32(pile[16:]))
	return move{snapshot.Op(pile[8]), pile[moveHeader:nameEnd], snapshot.Record{Type: be.Uint16(pile[9:]), TTL: be.Uint32(pile[11:]), Data: pile[nameEnd:end]}}, end
}

// A span is some moves of one name that follow one another in a pile.
type span struct {
	path       uint64
	start, end int
}

func (s span) name(pile []byte) []byte {
	m, _ := firstMove(pile[s.start:])
	return m.name
}

// sortedSpans returns those of a pile in order of path, in which a zone on disk is read page by page. Those of one name keep their order.
func sortedSpans(pile []byte) (spans []span) {
	var name []byte
	for at := 0; at < len(pile); {
		m, size := firstMove(pile[at:])
		if !bytes.Equal(m.name, name) {
			name, spans = m.name, append(spans, span{path: be.Uint64(pile[at:]), start: at})
		}
		at += size
		spans[len(spans)-1].end = at
	}
	slices.SortFunc(spans, func(a, b span) int {
		if a.path != b.path {
			return cmp.Compare(a.path, b.path)
		}
		return cmp.Or(bytes.Compare(a.name(pile), b.name(pile)), a.start-b.start)
	})
	return spans
}

// A rule returns the records that a name's moves make of its old ones, which it may overwrite.
type rule func(old []snapshot.Record, moves []move) ([]snapshot.Record, error)

// movedAtOnce bounds the bytes of the moves that are in memory, but for one pile's.
const movedAtOnce = 64 << 20

// applyTo returns what the moves make of base, and leaves none. It applies about so many bytes of them at a time.
func (m *moves) applyTo(base *snapshot.Snapshot, apex snapshot.Name, atOnce int, by rule) (next *snapshot.Snapshot, err error) {
	next = base
	for first := 0; first < 256 && err == nil; {
		var group errgroup.Group
		var changes [256][]byte
		group.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
		for size := 0; first < 256 && size < atOnce; first++ {
			pile, change := m.Take(byte(first)), &changes[first]
			if pile == nil {
				continue
			}
			size += len(pile)
			group.Go(func() (err error) {
				*change, err = changeOf(pile, base, apex, by)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		next, err = next.Apply(changes[:]...)
	}
	return next, err
}

// changeOf returns a change that has the effect of a pile's moves on base. It has one edit for each name, in order of path.
func changeOf(pile []byte, base *snapshot.Snapshot, apex snapshot.Name, by rule) (_ []byte, err error) {
	spans := sortedSpans(pile)
	edits := make([]snapshot.Edit, 0, len(spans))
	var own []move
	for len(spans) > 0 {
		e := snapshot.Edit{Op: snapshot.Replace, Name: snapshot.Name(spans[0].name(pile))}
		for own = own[:0]; len(spans) > 0 && string(spans[0].name(pile)) == string(e.Name); spans = spans[1:] {
			for at := spans[0].start; at < spans[0].end; {
				m, size := firstMove(pile[at:])
				own, at = append(own, m), at+size
			}
		}
		e.Records, err = by(base.Lookup(e.Name), own)
		switch {
		case err != nil:
			return nil, err
		case len(e.Records) == 0:
			e.Op = snapshot.Remove
		case !e.Name.Within(apex):
			return nil, fmt.Errorf("%v is outside the zone %v", e.Name, apex)
		case overflows(e):
			return nil, fmt.Errorf("%v: %w", e.Name, snapshot.ErrOverflow)
		}
		edits = append(edits, e)
	}
	return snapshot.AppendChange(nil, snapshot.Change{Edits: edits}), nil
}

// overflows reports whether an edit has more records than a name may.
func overflows(e snapshot.Edit) bool {
	most := 0
	for _, r := range e.Records {
		most += len(r.Data) + 11 // the most that a record's numbers take
	}
	return most > snapshot.MaxRecords && e.Check() != nil
}
