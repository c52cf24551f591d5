package snapshot

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"
)

// A Record is a DNS resource record of class IN, without its owner. Two records
// with the same type and data are the same record, whatever their TTLs.
//
// The data of a record that this package returns is shared, and must not be
// modified.
type Record struct {
	Type uint16
	TTL  uint32
	Data []byte // uncompressed wire form
}

// MaxRecords bounds the encoded size of the records of one name, and with it
// the size of a proof. DNS could not carry more in one answer.
const MaxRecords = 65535

// Edits take the data of a record as opaque, except for two types.
const (
	typeSOA   = 6
	typeRRSIG = 46 // all signatures share it, yet each belongs with the type that it covers
)

// Covers returns the type that an RRSIG record signs, and 0 for other records.
func (r Record) Covers() uint16 {
	if r.Type != typeRRSIG || len(r.Data) < 2 {
		return 0
	}
	return binary.BigEndian.Uint16(r.Data)
}

// Equal reports whether two records agree in everything, the TTL included.
func (r Record) Equal(other Record) bool { return r.TTL == other.TTL && compareRecords(r, other) == 0 }

func compareRecords(a, b Record) int {
	if a.Type != b.Type {
		return cmp.Compare(a.Type, b.Type)
	}
	return bytes.Compare(a.Data, b.Data)
}

// sorted returns records in canonical order. Of two that are the same, the
// first is kept.
func sorted(records []Record) []Record {
	inOrder := true
	for i := 1; i < len(records) && inOrder; i++ {
		inOrder = compareRecords(records[i-1], records[i]) < 0
	}
	if inOrder {
		return records
	}
	records = slices.Clone(records)
	slices.SortStableFunc(records, compareRecords)
	return slices.CompactFunc(records, func(a, b Record) bool { return compareRecords(a, b) == 0 })
}

func appendRecord(dst []byte, r Record) []byte {
	dst = binary.AppendUvarint(dst, uint64(r.Type))
	dst = binary.AppendUvarint(dst, uint64(r.TTL))
	return appendBytes(dst, r.Data)
}

// encodedSize returns the bytes that [appendRecord] makes of records.
func encodedSize(records []Record) (size int) {
	for _, r := range records {
		size += numberSize(r.Type) + numberSize(r.TTL) + numberSize(len(r.Data)) + len(r.Data)
	}
	return size
}

func numberSize[N int | uint16 | uint32](n N) int { return (bits.Len64(uint64(n)|1) + 6) / 7 }

func appendBytes(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// decodeRecords decodes records that were checked when they arrived.
func decodeRecords(data []byte) []Record {
	if len(data) == 0 {
		return nil
	}
	records := make([]Record, 0, 16) // on the stack, so that most names cost one allocation
	for len(data) > 0 {
		r, size := nextRecord(data)
		records, data = append(records, r), data[size:]
	}
	return slices.Clone(records)
}

// nextRecord returns the first of some checked records, and its encoded size.
func nextRecord(data []byte) (Record, int) {
	rrtype, at := numberAt(data, 0)
	ttl, at := numberAt(data, at)
	size, at := numberAt(data, at)
	end := at + int(size)
	return Record{uint16(rrtype), uint32(ttl), data[at:end:end]}, end
}

// numberAt returns a checked number, and where it ends.
func numberAt(data []byte, at int) (v uint64, end int) {
	for shift := 0; ; shift += 7 {
		b := data[at]
		v |= uint64(b&0x7f) << (shift & 63)
		if at++; b < 0x80 {
			return v, at
		}
	}
}

var (
	errShort   = errors.New("it ends too early")
	errNumber  = errors.New("a number is out of range or not in its shortest form")
	errRecords = errors.New("records are out of order, repeated or of the wrong type")
)

// A cursor reads fields. After its first error it is empty, and returns zeros.
type cursor struct {
	data []byte
	at   int
	err  error

	skims bool // it does not look into names and lists of records
}

func (c *cursor) more() bool { return c.at < len(c.data) }

func (c *cursor) fail(err error) {
	if c.err == nil && err != nil {
		c.at, c.err = len(c.data), err
	}
}

func (c *cursor) take(n int) []byte {
	if n > len(c.data)-c.at {
		c.fail(errShort)
		return nil
	}
	c.at += n
	return c.data[c.at-n : c.at : c.at]
}

// number reads a number, whose limit is below 2^35.
func (c *cursor) number(limit uint64) uint64 {
	var v uint64
	for at, shift := c.at, 0; at < len(c.data); at, shift = at+1, shift+7 {
		b := c.data[at]
		v |= uint64(b&0x7f) << (shift & 63)
		if v > limit || shift > 28 || b == 0 && shift > 0 {
			c.fail(errNumber)
			return 0
		}
		if b < 0x80 {
			c.at = at + 1
			return v
		}
	}
	c.fail(errShort)
	return 0
}

func (c *cursor) bytes() []byte { return c.take(int(c.number(MaxRecords))) }

func (c *cursor) name() []byte {
	if c.skims {
		end := c.at
		for end < len(c.data) && c.data[end] != 0 {
			end += 1 + int(c.data[end])
		}
		return c.take(end + 1 - c.at)
	}
	n := nameLength(c.data[c.at:])
	if n == 0 {
		c.fail(errName)
	}
	return c.take(n)
}

func (c *cursor) record() Record {
	return Record{uint16(c.number(math.MaxUint16)), uint32(c.number(math.MaxUint32)), c.bytes()}
}

// records reads an encoded list of records, and checks that it is canonical and
// lies within a selection.
func (c *cursor) records(within selection) []byte {
	data := c.bytes()
	if c.skims {
		return data
	}
	var last Record
	for list := (cursor{data: data}); list.more(); {
		r := list.record()
		if r.Type == 0 || compareRecords(last, r) >= 0 || !within.has(r) {
			list.fail(errRecords)
		}
		c.fail(list.err)
		last = r
	}
	return data
}
