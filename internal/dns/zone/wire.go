package zone

import (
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

// ReadRecord returns the record at some offset of a DNS message, and where it ends. The data stays as it came,
// but that names in it are expanded: the library would alter some valid records, and refuse others.
func ReadRecord(message []byte, at int) (r WireRecord, end int, err error) {
	owner, at, err := appendName(nil, message, at)
	if err != nil {
		return r, 0, err
	}
	if at+10 > len(message) {
		return r, 0, io.ErrUnexpectedEOF
	}
	r.Name, r.Type, r.Class = snapshot.Name(folded(owner)), be.Uint16(message[at:]), be.Uint16(message[at+2:])
	r.TTL, end = be.Uint32(message[at+4:]), at+10+int(be.Uint16(message[at+8:]))
	if end > len(message) {
		return r, 0, io.ErrUnexpectedEOF
	}
	if r.Data, err = expanded(r.Type, message[:end], at+10); err != nil {
		return r, 0, fmt.Errorf("bad %v record of %v: %w", dns.Type(r.Type), r.Name, err)
	}
	return r, end, nil
}

// expanded returns the data of a record, which runs from at to the end of message.
func expanded(rrtype uint16, message []byte, at int) (data []byte, err error) {
	place := foldedNames[rrtype]
	names := at + place.bytes
	for i := 0; i < place.strings && names < len(message); i++ {
		names += 1 + int(message[names])
	}
	if names > len(message) {
		return nil, io.ErrUnexpectedEOF
	}
	data, at = append(data, message[at:names]...), names
	for range place.names {
		if data, at, err = appendName(data, message, at); err != nil {
			return nil, err
		}
	}
	return append(data, message[at:]...), nil
}

// appendName appends the name at some offset of a message, uncompressed and in its own capitals.
func appendName(dst, message []byte, at int) (_ []byte, end int, err error) {
	text, end, err := dns.UnpackDomainName(message, at)
	if err != nil {
		return nil, 0, err
	}
	var name [256]byte
	size, err := dns.PackDomainName(text, name[:], 0, nil, false)
	if err != nil {
		return nil, 0, err
	}
	return append(dst, name[:size]...), end, nil
}

// AddUnchecked is like [Builder.Add], but leaves the record's form to [CheckForm].
func (b *Builder) AddUnchecked(name snapshot.Name, r snapshot.Record) error { return b.add(name, r) }
