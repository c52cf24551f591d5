package dnsserver

import (
	"encoding/binary"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

var be = binary.BigEndian

const (
	headerSize = 12
	optSize    = 11   // of an OPT record without options
	maxQuery   = 1232 // twice the longest question with padding. It bounds what deferred queries hold

	flagResponse      = 1 << 15
	flagOpcode        = 15 << 11
	flagAuthoritative = 1 << 10
	flagTruncated     = 1 << 9
	flagsEchoed       = 1<<8 | 1<<4 // RD and CD
	flagDNSSEC        = 1 << 15     // in an OPT record
)

// A Query is an ordinary question: one of class IN, for no transfer, with nothing else but an OPT record of version 0.
type Query struct {
	Name    snapshot.Name
	Type    uint16
	EDNS    bool   // it has an OPT record
	DNSSEC  bool   // which has the DO flag
	Options []byte // the data of that record
	Wire    []byte // the whole request

	questionEnd int // in Wire
	room        int // the size of the largest reply that may be sent
	asker       asker
}

// An asker is where a query came from.
type asker interface {
	// send delivers a reply, or drops it. It keeps no reference to it.
	send(reply []byte)
	// await returns an asker that any goroutine may use once, after the handler has returned.
	await() asker
}

// parse reports whether a request is an ordinary question. If so, q then shares its memory.
func (q *Query) parse(wire []byte, overTCP bool) bool {
	if len(wire) <= headerSize || len(wire) > maxQuery || be.Uint16(wire[2:])&(flagResponse|flagOpcode) != 0 {
		return false
	}
	questions, records, additional := be.Uint16(wire[4:]), be.Uint32(wire[6:]), be.Uint16(wire[10:])
	name, ok := nameAt(wire[headerSize:])
	rest := wire[headerSize+len(name):]
	if !ok || questions != 1 || records != 0 || additional > 1 || len(rest) < 4 || be.Uint16(rest[2:]) != dns.ClassINET {
		return false
	}
	*q = Query{Name: name, Type: be.Uint16(rest), Wire: wire, questionEnd: headerSize + len(name) + 4, room: dns.MinMsgSize}
	if additional == 1 && !q.parseOPT(rest[4:]) {
		return false
	}
	if overTCP {
		q.room = dns.MaxMsgSize
	}
	return q.Type != dns.TypeAXFR && q.Type != dns.TypeIXFR
}

// parseOPT reads the record of RFC 6891, section 6.1.2.
func (q *Query) parseOPT(opt []byte) bool {
	if len(opt) < optSize || opt[0] != 0 || be.Uint16(opt[1:]) != dns.TypeOPT {
		return false
	}
	size, version, flags, length := be.Uint16(opt[3:]), opt[6], be.Uint16(opt[7:]), be.Uint16(opt[9:])
	if version != 0 || len(opt) < optSize+int(length) {
		return false
	}
	q.EDNS = true
	q.DNSSEC = flags&flagDNSSEC != 0
	q.Options = opt[optSize:][:length]
	q.room = min(max(int(size), dns.MinMsgSize), dns.DefaultMsgSize)
	return true
}

// nameAt returns the uncompressed name with which data begins, in lower case.
func nameAt(data []byte) (_ snapshot.Name, ok bool) {
	var lower [255]byte
	data = data[:min(len(data), len(lower))]
	end := 0
	for end < len(data) && data[end] != 0 && data[end] <= 63 {
		end += 1 + int(data[end])
	}
	if end >= len(data) || data[end] != 0 {
		return "", false
	}
	for i, c := range data[:end] {
		if 'A' <= c && c <= 'Z' { // no label is that long
			c += 'a' - 'A'
		}
		lower[i] = c
	}
	return snapshot.Name(lower[:end+1]), true
}

// Defer returns a copy of q that outlasts its handler. The copy must get one reply, and q none.
func (q *Query) Defer() *Query {
	later := *q
	later.Wire = slices.Clone(q.Wire)
	later.Options = slices.Clone(q.Options)
	later.asker = q.asker.await()
	return &later
}
