package primary

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// moves are the records that a transfer removes and adds, by the first byte of their names' paths. Those that come one after
// another for one name are a span, which leaves the collector nothing to visit, and takes little more than the zone will:
//
//	span  the start of the path ‖ the lengths of the name and of the moves ‖ name ‖ moves
//	move  op ‖ type ‖ TTL ‖ the length of the data ‖ data
type moves struct {
	piles bulk.Piles
	name  snapshot.Name // of the open span
	open  []byte        // the last span, which is in no pile yet; or empty
}

const (
	spanHeader = 4 + 1 + 4
	longSpan   = 64 << 10 // bytes, after which a name's moves go on in another
)

type move struct {
	op   snapshot.Op
	name []byte
	snapshot.Record
}

func (m *moves) add(op snapshot.Op, r zone.WireRecord) {
	if r.Name != m.name || len(m.open) > longSpan {
		m.closeSpan()
	}
	if len(m.open) == 0 {
		m.name, m.open = r.Name, append(append(m.open, make([]byte, spanHeader)...), r.Name...)
	}
	m.open = be.AppendUint32(be.AppendUint16(append(m.open, byte(op)), r.Type), r.TTL)
	m.open = append(binary.AppendUvarint(m.open, uint64(len(r.Data))), r.Data...)
}

func (m *moves) closeSpan() {
	if len(m.open) == 0 {
		return
	}
	nameEnd := spanHeader + len(m.name)
	path := sha256.Sum256(m.open[spanHeader:nameEnd])
	copy(m.open, path[:4])
	m.open[4] = byte(len(m.name))
	be.PutUint32(m.open[5:], uint32(len(m.open)-nameEnd))
	m.piles.Add(path[0], m.open)
	m.open = m.open[:0]
}

// A span is the place of one in its pile.
type span struct {
	path uint32 // its start
	at   int
}

func (s span) name(pile []byte) []byte { return pile[s.at+spanHeader:][:pile[s.at+4]] }

func (s span) end(pile []byte) int {
	return s.at + spanHeader + int(pile[s.at+4]) + int(be.Uint32(pile[s.at+5:]))
}

func (s span) appendMoves(moves []move, pile []byte) []move {
	name := s.name(pile)
	for rest := pile[s.at+spanHeader+len(name) : s.end(pile)]; len(rest) > 0; {
		size, width := binary.Uvarint(rest[7:])
		data := rest[7+width:][:size]
		moves = append(moves, move{snapshot.Op(rest[0]), name, snapshot.Record{Type: be.Uint16(rest[1:]), TTL: be.Uint32(rest[3:]), Data: data}})
		rest = rest[7+width+len(data):]
	}
	return moves
}

// sortedSpans returns those of a pile in order of path, in which a zone on disk is read page by page. Those of one name keep their order.
func sortedSpans(pile []byte) (spans []span) {
	for at := 0; at < len(pile); at = spans[len(spans)-1].end(pile) {
		spans = append(spans, span{be.Uint32(pile[at:]), at})
	}
	slices.SortFunc(spans, func(a, b span) int {
		if a.path != b.path {
			return cmp.Compare(a.path, b.path)
		}
		return cmp.Or(bytes.Compare(a.name(pile), b.name(pile)), a.at-b.at)
	})
	return spans
}

// A rule returns the records that a name's moves make of its old ones, which it may overwrite.
type rule func(old []snapshot.Record, moves []move) ([]snapshot.Record, error)

// movedAtOnce is about the bytes of the moves that are applied together. As many again are being made ready meanwhile.
const movedAtOnce = 36 << 20

// applyTo returns what the moves make of base, and leaves none. It applies about so many bytes of them at a time.
func (m *moves) applyTo(base *snapshot.Snapshot, apex snapshot.Name, atOnce int, by rule) (*snapshot.Snapshot, error) {
	m.closeSpan()
	next := base
	changes, end, err := m.changesFrom(0, atOnce, base, apex, by)
	for err == nil && len(changes) > 0 {
		var later []byte
		var meanwhile errgroup.Group
		meanwhile.Go(func() (err error) {
			later, end, err = m.changesFrom(end, atOnce, base, apex, by)
			return err
		})
		next, err = next.Apply(changes)
		err = cmp.Or(err, meanwhile.Wait())
		changes = later
	}
	if err != nil {
		return nil, err
	}
	return next, nil
}

// changesFrom takes piles from the first on, until they have so many bytes. It returns their changes, and the next pile.
func (m *moves) changesFrom(first, size int, base *snapshot.Snapshot, apex snapshot.Name, by rule) (_ []byte, end int, err error) {
	var group errgroup.Group
	var changes [256][]byte
	group.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
	for end = first; end < 256 && size > 0; end++ {
		pile := byte(end)
		if m.piles.Size(pile) == 0 {
			continue
		}
		size -= m.piles.Size(pile)
		group.Go(func() (err error) {
			changes[pile], err = changeOf(m.piles.Take(pile), base, apex, by)
			return err
		})
	}
	err = group.Wait()
	return bytes.Join(changes[:], nil), end, err
}

// changeOf returns a change that has the effect of a pile's moves on base. It has one edit for each name, in order of path.
func changeOf(pile []byte, base *snapshot.Snapshot, apex snapshot.Name, by rule) (_ []byte, err error) {
	change, count := make([]byte, zone.ChangeHeadRoom, zone.ChangeHeadRoom+len(pile)), 0
	var own []move
	var records []snapshot.Record
	for spans := sortedSpans(pile); len(spans) > 0; count++ {
		e := snapshot.Edit{Op: snapshot.Replace, Name: snapshot.Name(spans[0].name(pile))}
		for own = own[:0]; len(spans) > 0 && string(spans[0].name(pile)) == string(e.Name); spans = spans[1:] {
			own = spans[0].appendMoves(own, pile)
		}
		records = records[:0]
		if base.Len() > 0 {
			records = append(records, base.Lookup(e.Name)...)
		}
		records, err = by(records, own)
		e.Records = records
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
		change = snapshot.AppendEdits(change, []snapshot.Edit{e})
	}
	return zone.WithChangeHead(change, count), nil
}

// overflows reports whether an edit has more records than a name may.
func overflows(e snapshot.Edit) bool {
	most := 0
	for _, r := range e.Records {
		most += len(r.Data) + 11 // the most that a record's numbers take
	}
	return most > snapshot.MaxRecords && e.Check() != nil
}
