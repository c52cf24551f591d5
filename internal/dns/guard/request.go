package guard

import (
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A request is a message of the resolver's, on its way out.
type request struct {
	*message
	name     snapshot.Name // in the question
	rrtype   uint16
	from, to netip.Addr
	overTCP  bool
	isOwn    bool          // the guard asks it, to find a server
	ownSent  *atomic.Int32 // shared by one of the resolver's requests and all that the guard asks for its sake
}

// parseRequest reads the records only of a query. Other operations, such as NOTIFY, feed no cache and are relayed unread.
func parseRequest(wire []byte, from, to netip.Addr, overTCP bool) (*request, error) {
	m, at, err := parseHead(wire)
	if err != nil || m.Response || len(m.Question) != 1 {
		return nil, errMalformed
	}
	if m.Opcode == dns.OpcodeQuery {
		err = m.parseRecords(at)
	}
	return &request{m, nameOf(m.Question[0].Name), m.Question[0].Qtype, from, to, overTCP, false, new(atomic.Int32)}, err
}

// ownRequest returns a question of the guard's, which is for no address in particular.
func ownRequest(name snapshot.Name, rrtype uint16) *request {
	own, _ := parseRequest(queryFor(0, name, rrtype, false, false), deviceIPv4, netip.Addr{}, false) // which takes any valid name
	own.isOwn = true
	return own
}

// followUp returns a question that the guard asks for the request's sake, and sends the same way.
func (r *request) followUp(name snapshot.Name, rrtype uint16) *request {
	own := ownRequest(name, rrtype)
	own.from, own.overTCP, own.ownSent = r.from, r.overTCP, r.ownSent
	return own
}

// maySendOwn counts a question of the guard's against the request, and reports whether that has any left.
func (r *request) maySendOwn() bool { return r.ownSent.Add(1) <= maxOwnQuestions }

func (r *request) isTransfer() bool { return r.rrtype == dns.TypeAXFR || r.rrtype == dns.TypeIXFR }

func (r *request) wantsDNSSEC() bool {
	opt := r.IsEdns0()
	return opt != nil && opt.Do()
}

// isFor reports whether a zone's servers are the ones to ask. A zone's DS record is its parent's.
func (r *request) isFor(zone snapshot.Name) bool {
	return r.name.Within(zone) && (r.name != zone || r.rrtype != dns.TypeDS || zone == zone.Parent())
}

// adopt makes a message that no server sent into a reply to the request.
func (r *request) adopt(m *message) *message {
	m.wire = nil
	m.SetRcode(&r.Msg, m.Rcode)
	m.Extra = slices.DeleteFunc(m.Extra, isMeta)
	asked := r.IsEdns0()
	if asked == nil {
		return m
	}
	m.SetEdns0(dns.DefaultMsgSize, asked.Do())
	for _, option := range asked.Option {
		// A resolver that has had a cookie from this address turns to TCP if a reply has none. A client's own is 16 digits.
		if cookie, ok := option.(*dns.EDNS0_COOKIE); ok && len(cookie.Cookie) > 16 {
			m.IsEdns0().Option = []dns.EDNS0{cookie}
		}
	}
	return m
}

// failure returns a reply that has only a code.
func (r *request) failure(rcode int) *message {
	m := new(message)
	m.Rcode = rcode
	return r.adopt(m)
}

// truncated returns the reply that makes the resolver ask again over TCP.
func (r *request) truncated() *message {
	m := r.failure(dns.RcodeSuccess)
	m.Truncated = true
	return m
}

// pack returns a reply as the resolver gets it.
func (r *request) pack(reply *message) []byte {
	// TSIG covers the bytes of a reply, and only a holder of its key can have made one that the resolver takes.
	if reply.unread || reply.wire != nil && slices.ContainsFunc(r.Extra, isType(dns.TypeTSIG)) {
		return r.withID(reply.wire)
	}
	reply.Id, reply.Compress = r.Id, true
	wire, err := reply.Pack()
	switch {
	case err != nil || len(wire) > dns.MaxMsgSize:
		wire, _ = r.failure(dns.RcodeServerFailure).Pack()
	case len(wire) > r.roomFor(reply):
		wire, _ = r.truncated().Pack()
	}
	return wire
}

// withID gives a server's message the request's ID, in place.
func (r *request) withID(wire []byte) []byte {
	be.PutUint16(wire, r.Id)
	return wire
}

// roomFor leaves it to the resolver whether to take a reply that a server has sent larger than it should.
func (r *request) roomFor(reply *message) int {
	if reply.size > r.room() {
		return dns.DefaultMsgSize
	}
	return r.room()
}

// room is the size of the largest reply that the resolver takes.
func (r *request) room() int {
	if r.overTCP {
		return dns.MaxMsgSize
	}
	if opt := r.IsEdns0(); opt != nil {
		return min(max(int(opt.UDPSize()), dns.MinMsgSize), dns.DefaultMsgSize)
	}
	return dns.MinMsgSize
}
