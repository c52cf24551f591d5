package format

import (
	"encoding/binary"
	"slices"
	"strings"
)

// The types of record that the checks use by name.
const (
	TypeSOA = 6
	TypeTXT = 16
	TypeDS  = 43
)

// WireName returns a name without escapes in wire form.
func WireName(name string) (wire string) {
	for label := range strings.FieldsFuncSeq(name, func(c rune) bool { return c == '.' }) {
		wire += string([]byte{byte(len(label))}) + label
	}
	return wire + "\x00"
}

// A Reply is a DNS message's header and answers.
type Reply struct {
	Code      byte // 0 for success, 2 for SERVFAIL, 3 for NXDOMAIN
	Validated bool // the AD bit
	Names     []string
	Records   []Record // one for each of Names
}

// compressible gives, for the types whose data may hold compressed names (RFC 3597),
// how many bytes come before those names, and how many names there are.
var compressible = map[uint64]struct{ before, names int }{
	2: {0, 1}, 3: {0, 1}, 4: {0, 1}, 5: {0, 1}, 6: {0, 2}, 7: {0, 1}, 8: {0, 1}, 9: {0, 1}, 12: {0, 1}, 14: {0, 2}, 15: {2, 1},
}

// ParseReply parses a DNS message as far as the end of its answers.
func ParseReply(message []byte) (reply Reply, err error) {
	r := &reader{rest: message}
	header := r.take(12)
	reply.Code, reply.Validated = header[3]&15, header[3]&32 != 0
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
		reply.Names, reply.Records = append(reply.Names, string(name)), append(reply.Records, record)
	}
	return reply, r.err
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
