package format

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

const (
	opAdd = 1 + iota
	opReplace
	opRemove
	opAdvance

	typeRRSIG  = 46
	maxRecords = 65535
)

// A Record belongs to a name.
type Record struct {
	Type, TTL uint64
	Data      []byte
}

func compare(a, b Record) int {
	return cmp.Or(cmp.Compare(a.Type, b.Type), bytes.Compare(a.Data, b.Data))
}

// A Change is a list of edits, with the bytes that it was read from.
type Change struct {
	ID    [16]byte
	Edits []Edit
	Bytes []byte
}

// An Edit alters one name, which is in wire form.
type Edit struct {
	Name             string
	op, kind, covers uint64
	records          []Record
}

// ChangeID returns the id of the change with an idempotency key.
func ChangeID(key string) [16]byte {
	sum := Sum([]byte("halden-change/v1\n" + key))
	return [16]byte(sum[:])
}

// Replacement encodes a change that makes r the only record of its type at name.
func Replacement(key, name string, r Record) []byte {
	id := ChangeID(key)
	change := binary.AppendUvarint(slices.Concat(id[:], []byte{1, opReplace}, []byte(name)), r.Type)
	return sized(change, appendRecords(nil, []Record{r}))
}

// Advancing returns a change of one edit with a second, which advances the root's serial.
func Advancing(change []byte) []byte {
	return slices.Concat(change[:16], []byte{2}, change[17:], []byte{opAdvance, 0, 0, 0})
}

func appendRecords(to []byte, records []Record) []byte {
	for _, r := range records {
		to = sized(binary.AppendUvarint(binary.AppendUvarint(to, r.Type), r.TTL), r.Data)
	}
	return to
}

func (r *reader) name() string {
	var name []byte
	for size := byte(1); size != 0; {
		size = r.take(1)[0]
		label := r.take(int(size))
		name = append(append(name, size), label...)
		capital := slices.ContainsFunc(label, func(c byte) bool { return 'A' <= c && c <= 'Z' })
		r.require(size <= 63 && len(name) <= 255 && !capital, "a name is malformed")
	}
	return string(name)
}

func (r *reader) records() (records []Record) {
	inner := &reader{rest: r.take(int(r.number(maxRecords)))}
	for r.err == nil && inner.more() {
		next := Record{inner.number(65535), inner.number(1<<32 - 1), inner.take(int(inner.number(maxRecords)))}
		inner.require(next.Type > 0 && (records == nil || compare(records[len(records)-1], next) < 0), "out of order")
		records = append(records, next)
	}
	r.require(inner.err == nil, "records: %v", inner.err)
	return records
}

// ParseChanges parses a list of changes.
func ParseChanges(data []byte) (changes []Change, err error) {
	r := &reader{rest: data}
	for r.more() {
		from := r.rest
		c := Change{ID: [16]byte(r.take(16))}
		for count := r.number(uint64(len(data))); count > 0 && r.err == nil; count-- {
			e := Edit{op: r.number(opAdvance), Name: r.name(), kind: r.number(65535)}
			if e.kind == typeRRSIG {
				e.covers = r.number(65535)
			}
			e.records = r.records()
			own := len(e.records) > 0
			r.require(e.op == opRemove || (e.op == opAdd || e.op == opReplace) && own || e.op == opAdvance && !own && e.kind == 0, "an edit is malformed")
			for _, record := range e.records {
				r.require(e.selects(record), "an edit does not select its own records")
			}
			c.Edits = append(c.Edits, e)
		}
		c.Bytes = from[:len(from)-len(r.rest)]
		changes = append(changes, c)
	}
	return changes, r.end()
}

func (e Edit) selects(r Record) bool {
	return e.kind == 0 || e.kind == r.Type && (e.covers == 0 || bytes.HasPrefix(r.Data, []byte{byte(e.covers >> 8), byte(e.covers)}))
}

func (e Edit) apply(old []Record) []Record {
	records := slices.DeleteFunc(slices.Clone(old), func(r Record) bool {
		_, same := slices.BinarySearchFunc(e.records, r, compare)
		return same || e.selects(r) && (e.op == opReplace || e.op == opRemove && len(e.records) == 0)
	})
	switch e.op {
	case opAdd, opReplace:
		records = append(records, e.records...)
		slices.SortFunc(records, compare)
	case opAdvance:
		i := slices.IndexFunc(records, func(r Record) bool { return r.Type == TypeSOA })
		if i >= 0 && (i+1 == len(records) || records[i+1].Type != TypeSOA) && len(records[i].Data) >= 20 {
			records[i].Data = bytes.Clone(records[i].Data)
			serial := records[i].Data[len(records[i].Data)-20:]
			binary.BigEndian.PutUint32(serial, binary.BigEndian.Uint32(serial)+1)
		}
	}
	if len(appendRecords(nil, records)) > maxRecords {
		return old
	}
	return records
}

// Equal reports whether two lookups gave the same records.
func Equal(a, b []Record) bool { return bytes.Equal(appendRecords(nil, a), appendRecords(nil, b)) }
