package zone

import (
	"errors"
	"fmt"
	"io"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A WireRecord is a record of a DNS message.
type WireRecord struct {
	Name  snapshot.Name
	Class uint16
	snapshot.Record
}

// A WireReader reads the records of DNS messages, and allocates only for a new owner. The zero value is ready.
type WireReader struct {
	owner    snapshot.Name // of the last record
	name     []byte        // scratch space
	expanded []byte        // the data of the records with names in them, since the last Reset
}

// Reset lets the reader overwrite the data of the records that it has returned.
func (w *WireReader) Reset() { w.expanded = w.expanded[:0] }

// Read returns the record at some offset of a DNS message, and where it ends. The data stays as it came,
// but that names in it are expanded: the library would alter some valid records, and refuse others.
// It shares memory with the message or the reader.
func (w *WireReader) Read(message []byte, at int) (r WireRecord, end int, err error) {
	w.name, at, err = appendName(w.name[:0], message, at)
	if err != nil {
		return r, 0, err
	}
	if at+10 > len(message) {
		return r, 0, io.ErrUnexpectedEOF
	}
	fold(w.name)
	if string(w.name) != string(w.owner) {
		w.owner = snapshot.Name(w.name)
	}
	r.Name, r.Type, r.Class = w.owner, be.Uint16(message[at:]), be.Uint16(message[at+2:])
	r.TTL, end = be.Uint32(message[at+4:]), at+10+int(be.Uint16(message[at+8:]))
	if end > len(message) {
		return r, 0, io.ErrUnexpectedEOF
	}
	r.Data, err = w.expand(r.Type, message[:end:end], at+10)
	if err != nil {
		return r, 0, fmt.Errorf("bad %v record of %v: %w", dns.Type(r.Type), r.Name, err)
	}
	return r, end, nil
}

// expand returns the data of a record, which runs from at to the end of message.
func (w *WireReader) expand(rrtype uint16, message []byte, at int) (_ []byte, err error) {
	place, hasNames := foldedNames[rrtype]
	if !hasNames {
		return message[at:], nil
	}
	names := at + place.bytes
	for i := 0; i < place.strings && names < len(message); i++ {
		names += 1 + int(message[names])
	}
	if names > len(message) {
		return nil, io.ErrUnexpectedEOF
	}
	start := len(w.expanded)
	data, at := append(w.expanded, message[at:names]...), names
	for range place.names {
		data, at, err = appendName(data, message, at)
		if err != nil {
			return nil, err
		}
	}
	w.expanded = append(data, message[at:]...)
	return w.expanded[start:len(w.expanded):len(w.expanded)], nil
}

// The limits of RFC 1035, section 2.3.4. A name has no more pointers than labels, unless they go round.
const (
	maxWireName  = 255
	maxWireLabel = 63
	maxPointers  = 126
	pointerBits  = 0xc0
)

var errWireName = errors.New("a name is too long, or its labels or pointers are bad")

// appendName appends the name at some offset of a message, uncompressed and in its own capitals.
// The library's way leads through text, which would take most of a transfer's time.
func appendName(dst, message []byte, at int) (_ []byte, end int, err error) {
	start, pointers := len(dst), 0
	for len(dst)-start < maxWireName && pointers <= maxPointers {
		if at >= len(message) {
			return nil, 0, io.ErrUnexpectedEOF
		}
		size := int(message[at])
		next := at + 1 + size
		if size >= pointerBits {
			next = at + 2
		}
		if pointers == 0 {
			end = next
		}
		switch {
		case size > maxWireLabel && size < pointerBits:
			return nil, 0, errWireName
		case next > len(message):
			return nil, 0, io.ErrUnexpectedEOF
		case size == 0:
			return append(dst, 0), end, nil
		case size <= maxWireLabel:
			dst, at = append(dst, message[at:next]...), next
		default:
			pointers++
			at = int(be.Uint16(message[at:]) &^ (pointerBits << 8))
		}
	}
	return nil, 0, errWireName
}

// AddUnchecked is like [Builder.Add], but leaves the record's form to [CheckForm].
func (b *Builder) AddUnchecked(name snapshot.Name, r snapshot.Record) error { return b.add(name, r) }
