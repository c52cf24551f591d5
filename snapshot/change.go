package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// A Change is a list of edits that take effect together, in order.
type Change struct {
	// ID is published with the change, so that the log alone shows whether a
	// change has been made, and that it was made only once.
	ID    [16]byte
	Edits []Edit
}

// ChangeID returns the ID of the change that was sent with an idempotency key.
func ChangeID(key string) [16]byte {
	sum := sha256.Sum256([]byte("halden-change/v1\n" + key))
	return [16]byte(sum[:16])
}

// An Op is what an edit does with the records that it selects.
type Op uint8

const (
	Add     Op = 1 + iota // add Records; one that is there already takes the new TTL
	Replace               // remove all that are selected, then add Records
	Remove                // remove Records or, if there are none, all that are selected

	// Advance adds one to the serial of the name's SOA record, if it has exactly
	// one, and takes no selection or records. DNS servers transfer a zone only
	// when its serial grows, and with Replace two senders would race for a number.
	Advance
)

func (op Op) String() string {
	if op < Add || op > Advance {
		return fmt.Sprintf("op(%d)", uint8(op))
	}
	return [...]string{Add: "add", Replace: "replace", Remove: "remove", Advance: "advance"}[op]
}

// An Edit alters the records of one name. It never fails, whatever the snapshot
// holds, so a change can be acknowledged before its place in the log is known.
// An edit that would take a name over [MaxRecords] has no effect.
type Edit struct {
	Op      Op
	Name    Name
	Type    uint16   // selects the records of one type; 0 selects all
	Covers  uint16   // if Type is RRSIG, selects the signatures of one type; 0 selects all
	Records []Record // all within the selection; at least one with Add and Replace
}

// Check returns an error if e is malformed. Its encoding would then be refused.
func (e Edit) Check() error {
	c := cursor{data: appendEdit(nil, e)}
	if !e.Name.Valid() {
		c.fail(errName)
	}
	if e.Covers != 0 && e.Type != typeRRSIG {
		c.fail(errors.New("only an RRSIG covers a type"))
	}
	if c.edit(); c.err == errNumber {
		c.err = fmt.Errorf("its records take over %d bytes", MaxRecords)
	}
	if c.err != nil {
		return fmt.Errorf("cannot %v at %v: %w", e.Op, e.Name, c.err)
	}
	return nil
}

// AppendChange appends the encoding of c, with each edit's records put in
// canonical order. A list of changes is their encodings, one after another.
func AppendChange(dst []byte, c Change) []byte {
	dst = binary.AppendUvarint(append(dst, c.ID[:]...), uint64(len(c.Edits)))
	return AppendEdits(dst, c.Edits)
}

// AppendEdits appends the encoding of edits that have no ID yet.
func AppendEdits(dst []byte, edits []Edit) []byte {
	// Growing by steps would leave four times as much garbage. Go cannot interrupt slices.Grow, so a collection would stop the whole process for that.
	if len(edits) > fewEdits && len(dst) < maxStep {
		dst = append(make([]byte, 0, len(dst)+sizeOf(edits)), dst...)
	}
	for _, e := range edits {
		dst = appendEdit(dst, e)
	}
	return dst
}

func appendEdit(dst []byte, e Edit) []byte {
	dst = append(append(dst, byte(e.Op)), e.Name...)
	if dst = binary.AppendUvarint(dst, uint64(e.Type)); e.Type == typeRRSIG {
		dst = binary.AppendUvarint(dst, uint64(e.Covers))
	}
	records := sorted(e.Records)
	dst = binary.AppendUvarint(dst, uint64(encodedSize(records)))
	for _, r := range records {
		dst = appendRecord(dst, r)
	}
	return dst
}

// ParseChanges decodes a list of changes. Their records share memory with data.
func ParseChanges(data []byte) ([]Change, error) { return ChangesAt(data, "") }

// ChangesAt is [ParseChanges], and leaves out the edits of other names, unless name is empty.
func ChangesAt(data []byte, name Name) ([]Change, error) {
	var changes []Change
	err := scanChanges(data,
		func(id [16]byte) { changes = append(changes, Change{ID: id}) },
		func(e rawEdit, _, _ int) {
			if last := &changes[len(changes)-1]; name == "" || string(e.name) == string(name) {
				last.Edits = append(last.Edits, e.decode())
			}
		})
	if err != nil {
		return nil, err
	}
	return changes, nil
}

// ChangeIDs checks a list of changes as [ParseChanges] does, but returns only
// their IDs, which is much cheaper.
func ChangeIDs(data []byte) ([][16]byte, error) {
	starts, err := changeStarts(data)
	if err != nil {
		return nil, err
	}
	var ids [][16]byte
	for _, at := range starts {
		ids = append(ids, [16]byte(data[at:]))
	}
	return ids, nil
}

// SplitChanges returns each of a list of changes. They share memory with data.
func SplitChanges(data []byte) (changes [][]byte, err error) {
	starts, err := changeStarts(data)
	if err != nil {
		return nil, err
	}
	for i, end := range append(starts, len(data))[1:] {
		changes = append(changes, data[starts[i]:end])
	}
	return changes, nil
}

// Removals returns those edits of a list of changes that remove single records. They share memory with data.
func Removals(data []byte) ([]Edit, error) {
	stretches, _ := stretchesOf(data)
	return gather(nil, stretches, func(edits []Edit, s scanner) ([]Edit, error) {
		err := s.scan(func([16]byte) {}, func(e rawEdit, _, _ int) {
			if e.op == Remove && len(e.records) > 0 {
				edits = append(edits, e.decode())
			}
		})
		return edits, err
	})
}

// ParseEdits decodes what [AppendEdits] wrote. The records share memory with data.
func ParseEdits(data []byte) ([]Edit, error) { return Limit(0).ParseEdits(data) }

// ParseEdits is [ParseEdits] for a log with that limit.
func (l Limit) ParseEdits(data []byte) ([]Edit, error) {
	var edits []Edit
	for c := (cursor{data: data}); c.more(); {
		e := c.edit()
		if c.err != nil {
			return nil, fmt.Errorf("malformed edit %d: %w", len(edits)+1, c.err)
		}
		if edits = append(edits, e.decode()); len(edits) > MaxEdits && l == 0 {
			return nil, ErrTooManyEdits
		}
	}
	return edits, nil
}

// A selection is the part of a name's records that an edit is about.
type selection struct{ rrtype, covers uint16 }

func (s selection) has(r Record) bool {
	return s.rrtype == 0 || s.rrtype == r.Type && (s.covers == 0 || s.covers == r.Covers())
}

// ofType cuts out of some checked records those of the selected type.
func (s selection) ofType(records []byte) (before, within, after []byte) {
	if s.rrtype == 0 {
		return nil, records, nil
	}
	from, to := 0, 0
	for to < len(records) {
		r, size := nextRecord(records[to:])
		if r.Type > s.rrtype {
			break
		}
		if to += size; r.Type < s.rrtype {
			from = to
		}
	}
	return records[:from], records[from:to], records[to:]
}

// A rawEdit is a checked edit whose name and records are still encoded.
type rawEdit struct {
	name, records []byte
	selection
	op Op
}

func (c *cursor) edit() rawEdit {
	e := rawEdit{op: Op(c.number(math.MaxInt8))}
	if e.op < Add || e.op > Advance {
		c.fail(errors.New("an edit has an unknown operation"))
	}
	e.name = c.name()
	if e.rrtype = uint16(c.number(math.MaxUint16)); e.rrtype == typeRRSIG {
		e.covers = uint16(c.number(math.MaxUint16))
	}
	switch e.records = c.records(e.selection); {
	case e.op < Remove && len(e.records) == 0:
		c.fail(errors.New("an edit that adds or replaces has no records"))
	case e.op == Advance && (e.rrtype != 0 || len(e.records) > 0):
		c.fail(errors.New("an edit that advances a serial has a type or records"))
	}
	return e
}

// cut makes e the first of some checked edits, whose name has that length, and
// returns the others.
func (e *rawEdit) cut(edits []byte, name int) []byte {
	e.op = Op(edits[0])
	rrtype, at := numberAt(edits, 1+name)
	var covers uint64
	if rrtype == typeRRSIG {
		covers, at = numberAt(edits, at)
	}
	size, at := numberAt(edits, at)
	e.selection, e.records = selection{uint16(rrtype), uint16(covers)}, edits[at:][:size]
	return edits[at:][size:]
}

func (e rawEdit) decode() Edit {
	return Edit{e.op, Name(e.name), e.rrtype, e.covers, decodeRecords(e.records)}
}

// apply appends to dst what the edit makes of a name's encoded records, however many.
func (e *rawEdit) apply(dst, records []byte) []byte {
	if e.op == Advance {
		dst = append(dst, records...)
		if _, soas, _ := (selection{rrtype: typeSOA}).ofType(dst[len(dst)-len(records):]); len(soas) > 0 {
			if soa, size := nextRecord(soas); size == len(soas) {
				advance(soa.Data)
			}
		}
		return dst
	}
	clears := e.op == Replace || len(e.records) == 0
	before, olds, after := e.ofType(records)
	dst, news := append(dst, before...), e.records
	for len(olds) > 0 {
		old, size := nextRecord(olds)
		kept := !clears || !e.has(old)
		for len(news) > 0 {
			named, size := nextRecord(news)
			order := compareRecords(named, old)
			if order > 0 {
				break
			}
			if e.op != Remove {
				dst = append(dst, news[:size]...)
			}
			news, kept = news[size:], kept && order != 0
		}
		if kept {
			dst = append(dst, olds[:size]...)
		}
		olds = olds[size:]
	}
	if e.op != Remove {
		dst = append(dst, news...)
	}
	return append(dst, after...)
}

// advance adds one, in place, to the serial in the data of an SOA record: the first
// of the five 32-bit numbers that end it.
func advance(soa []byte) {
	if len(soa) >= 20 {
		serial := soa[len(soa)-20:]
		binary.BigEndian.PutUint32(serial, binary.BigEndian.Uint32(serial)+1)
	}
}
