package format

import (
	"encoding/binary"
	"slices"
)

// A Zone gathers the records of a zone transfer (RFC 5936). The zero value is empty.
type Zone struct {
	records map[string][]Record
	soas    int
}

// compressible gives, for the types whose data may hold compressed names (RFC 3597),
// how many bytes come before those names, and how many names there are.
var compressible = map[uint64]struct{ before, names int }{
	2: {0, 1}, 3: {0, 1}, 4: {0, 1}, 5: {0, 1}, 6: {0, 2}, 7: {0, 1}, 8: {0, 1}, 9: {0, 1}, 12: {0, 1}, 14: {0, 2}, 15: {2, 1},
}

// Complete reports whether the SOA record has come again, which ends a transfer.
func (z *Zone) Complete() bool { return z.soas == 2 }

// Add takes the answers in one DNS message.
func (z *Zone) Add(message []byte) error {
	if z.records == nil {
		z.records = map[string][]Record{}
	}
	r := &reader{rest: message}
	header := r.take(12)
	r.require(header[3]&15 == 0, "the DNS server answered with code %d", header[3]&15)
	for range binary.BigEndian.Uint16(header[4:]) {
		r.expand(message)
		r.take(4)
	}
	for n := binary.BigEndian.Uint16(header[6:]); n > 0 && r.err == nil; n-- {
		name, fixed := r.expand(message), r.take(10)
		record := Record{Type: uint64(binary.BigEndian.Uint16(fixed)), TTL: uint64(binary.BigEndian.Uint32(fixed[4:]))}
		data := &reader{rest: r.take(int(binary.BigEndian.Uint16(fixed[8:])))}
		record.Data = data.take(compressible[record.Type].before)
		for range compressible[record.Type].names {
			record.Data = slices.Concat(record.Data, data.expand(message))
		}
		record.Data = slices.Concat(record.Data, data.rest)
		r.require(data.err == nil, "a record's data: %v", data.err)
		for i, c := range name {
			if 'A' <= c && c <= 'Z' {
				name[i] += 'a' - 'A'
			}
		}
		if record.Type == typeSOA {
			z.soas++
		}
		if !z.Complete() {
			z.records[string(name)] = append(z.records[string(name)], record)
		}
	}
	return r.err
}

// expand reads a name that may end in a pointer into the message.
func (r *reader) expand(message []byte) (name []byte) {
	from := r
	for steps := 0; ; steps++ {
		size := from.take(1)[0]
		if r.require(from.err == nil && steps < 256, "a name is malformed"); r.err != nil || size == 0 {
			return append(name, 0)
		} else if size < 0xc0 {
			name = append(append(name, size), from.take(int(size))...)
		} else {
			offset := int(size&0x3f)<<8 | int(from.take(1)[0])
			from = &reader{rest: message[min(offset, len(message)):]}
		}
	}
}

// Root returns the root of the snapshot that has exactly the zone's records.
func (z *Zone) Root() Hash {
	var t *Trie
	for name, records := range z.records {
		slices.SortFunc(records, compare)
		t, _ = t.set(0, name, records) // nothing is hidden
	}
	return t.Root()
}
