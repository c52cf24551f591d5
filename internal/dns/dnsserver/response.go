package dnsserver

import (
	"bytes"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A Section is one of the three that hold a message's records.
type Section int

// These are in the order in which they must be filled.
const (
	Answer Section = iota
	Authority
	Additional
)

const (
	pointerMark = 0xc000
	// maxSuffixes bounds the search for a name to point to. A referral to "com." has 17.
	maxSuffixes = 64
)

// A Response is a reply while it is written, straight in wire form.
type Response struct {
	query     *Query
	wire      []byte
	truncated bool     // a record did not fit, and no more are taken
	suffixes  []suffix // the names that later ones may point to
	names     []byte   // the memory of the owners among those
}

// A suffix is an uncompressed name, and where the message has it.
type suffix struct {
	name []byte
	at   int
}

var responses = sync.Pool{New: func() any { return new(Response) }}

// Respond begins the reply to q. The code must be below 16.
func (q *Query) Respond(rcode int, authoritative bool) *Response {
	r := responses.Get().(*Response)
	*r = Response{query: q, wire: append(r.wire[:0], q.Wire[:q.questionEnd]...), suffixes: r.suffixes[:0], names: r.names[:0]}
	flags := flagResponse | be.Uint16(q.Wire[2:])&flagsEchoed | uint16(rcode)
	if authoritative {
		flags |= flagAuthoritative
	}
	be.PutUint16(r.wire[2:], flags)
	clear(r.wire[6:headerSize])
	end := q.questionEnd - 4
	for at := headerSize; at < end-1; at += 1 + int(q.Wire[at]) {
		r.noteSuffix(q.Wire[at:end], at)
	}
	return r
}

func (r *Response) noteSuffix(name []byte, at int) {
	if len(r.suffixes) < maxSuffixes && at < 1<<14 {
		r.suffixes = append(r.suffixes, suffix{name, at})
	}
}

// appendName points only to a name of the same case, so each name arrives as it was given.
func (r *Response) appendName(name []byte) {
	for ; name[0] != 0; name = name[1+name[0]:] {
		for _, earlier := range r.suffixes {
			if bytes.Equal(earlier.name, name) {
				r.wire = be.AppendUint16(r.wire, uint16(pointerMark|earlier.at))
				return
			}
		}
		r.noteSuffix(name, len(r.wire))
		r.wire = append(r.wire, name[:1+name[0]]...)
	}
	r.wire = append(r.wire, 0)
}

// Add appends a well-formed record, or sets the TC flag. Its data stays as it is, except that
// an NS record is compressed: a referral to "com." then fits a packet.
func (r *Response) Add(section Section, owner snapshot.Name, record snapshot.Record) {
	if r.truncated {
		return
	}
	before := len(r.wire)
	r.names = append(r.names, owner...)
	r.appendName(r.names[len(r.names)-len(owner):])
	r.wire = be.AppendUint16(r.wire, record.Type)
	r.wire = be.AppendUint16(r.wire, dns.ClassINET)
	r.wire = be.AppendUint32(r.wire, record.TTL)
	r.wire = be.AppendUint16(r.wire, 0)
	data := len(r.wire)
	if record.Type == dns.TypeNS {
		r.appendName(record.Data)
	} else {
		r.wire = append(r.wire, record.Data...)
	}
	be.PutUint16(r.wire[data-2:], uint16(len(r.wire)-data))

	if size := len(r.wire); size > r.query.room || r.query.EDNS && size+optSize > r.query.room {
		r.wire = r.wire[:before]
		r.truncated = true
		be.PutUint16(r.wire[2:], be.Uint16(r.wire[2:])|flagTruncated)
		return
	}
	r.count(section)
}

func (r *Response) count(section Section) {
	count := r.wire[6+2*section:]
	be.PutUint16(count, be.Uint16(count)+1)
}

// Send ends the use of r.
func (r *Response) Send() { r.sendWith(nil) }

// Fail replies with a code, and with an Extended DNS Error (RFC 8914) if the query has EDNS.
func (q *Query) Fail(rcode int, extendedError uint16) {
	option := be.AppendUint16(nil, dns.EDNS0EDE)
	option = be.AppendUint16(option, 2)
	option = be.AppendUint16(option, extendedError)
	q.Respond(rcode, false).sendWith(option)
}

// HasExtendedError reports whether a reply has that Extended DNS Error.
func HasExtendedError(m *dns.Msg, code uint16) bool {
	opt := m.IsEdns0()
	return opt != nil && slices.ContainsFunc(opt.Option, func(option dns.EDNS0) bool {
		extended, ok := option.(*dns.EDNS0_EDE)
		return ok && extended.InfoCode == code
	})
}

func (r *Response) sendWith(options []byte) {
	if r.query.EDNS {
		var flags uint32
		if r.query.DNSSEC {
			flags = flagDNSSEC
		}
		r.wire = be.AppendUint16(append(r.wire, 0), dns.TypeOPT)
		r.wire = be.AppendUint16(r.wire, dns.DefaultMsgSize)
		r.wire = be.AppendUint32(r.wire, flags)
		r.wire = be.AppendUint16(r.wire, uint16(len(options)))
		r.wire = append(r.wire, options...)
		r.count(Additional)
	}
	r.query.asker.send(r.wire)
	clear(r.suffixes)
	responses.Put(r)
}
