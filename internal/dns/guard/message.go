package guard

import (
	"encoding/hex"
	"errors"
	"iter"
	"net/netip"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

const headerSize = 12

var errMalformed = errors.New("the message is malformed")

// A message is a DNS message that the guard has read, or made.
type message struct {
	dns.Msg
	wire     []byte // as it arrived, or nil once it has been changed
	cosigned bool   // it is a log's answer
	size     int    // as it arrived, or 0
	bounced  bool   // it stands in for a question that could not be delivered
	unread   bool   // only its head was read, and it goes to the resolver as it arrived
}

// parseHead reads the header and the question, of which there may be none, and returns where the records begin.
func parseHead(wire []byte) (*message, int, error) {
	if len(wire) < headerSize || be.Uint16(wire[4:]) > 1 {
		return nil, 0, errMalformed
	}
	m := &message{wire: wire, size: len(wire)}
	// Some old servers send back the question's header alone, with its counts.
	if err := m.Unpack(wire[:headerSize]); err != nil || be.Uint16(wire[4:]) == 0 || len(wire) == headerSize {
		return m, headerSize, err
	}
	name, at, err := dns.UnpackDomainName(wire, headerSize)
	if err != nil || at+4 > len(wire) {
		return nil, 0, errMalformed
	}
	m.Question = []dns.Question{{Name: name, Qtype: be.Uint16(wire[at:]), Qclass: be.Uint16(wire[at+2:])}}
	return m, at + 4, nil
}

// parseRecords reads the three sections. What the resolver gets is written anew from these, so it cannot read
// anything in a reply that the guard did not. As in the resolvers, a reply can do without additional records that are
// missing or unreadable, and a failure without any.
func (m *message) parseRecords(at int) error {
	wire := m.wire
	for i, section := range m.sections() {
		for range be.Uint16(wire[6+2*i:]) {
			rr, next, err := parseRecord(wire, at)
			if err == nil {
				*section, at = append(*section, rr), next
				continue
			}
			if !m.Response || section != &m.Extra && !m.isFailure() {
				return err
			}
			m.wire, at = nil, next
		}
	}
	if opt := m.IsEdns0(); opt != nil {
		m.Rcode |= opt.ExtendedRcode()
	}
	return nil
}

// parseRecord leaves a record's data as it is, unless a rule reads it or it may hold a compressed name (RFC 3597, section 4).
// The library refuses or respells the data of some types, which would break their signatures.
// After an error, next is where reading can go on, or the end.
func parseRecord(wire []byte, at int) (rr dns.RR, next int, err error) {
	name, at, err := dns.UnpackDomainName(wire, at)
	if err != nil || at+10 > len(wire) {
		return nil, len(wire), errMalformed
	}
	h := dns.RR_Header{Name: name, Rrtype: be.Uint16(wire[at:]), Class: be.Uint16(wire[at+2:]), Ttl: be.Uint32(wire[at+4:]), Rdlength: be.Uint16(wire[at+8:])}
	start := at + 10
	next = start + int(h.Rdlength)
	if next > len(wire) {
		return nil, len(wire), errMalformed
	}
	switch h.Rrtype {
	case dns.TypeOPT:
		return parseOPT(h, wire[start:next]), next, nil
	case dns.TypeA, dns.TypeAAAA, dns.TypeDS, dns.TypeDNSKEY, dns.TypeRRSIG, dns.TypeNSEC, dns.TypeNSEC3, dns.TypeDNAME,
		dns.TypeNS, dns.TypeMD, dns.TypeMF, dns.TypeCNAME, dns.TypeSOA, dns.TypeMB, dns.TypeMG, dns.TypeMR, dns.TypePTR, dns.TypeMINFO,
		dns.TypeMX, dns.TypeRP, dns.TypeAFSDB, dns.TypeRT, dns.TypeSIG, dns.TypePX, dns.TypeNAPTR, dns.TypeSRV, dns.TypeKX:
		if h.Rdlength == 0 {
			return nil, next, errMalformed
		}
	default:
		return &dns.RFC3597{Hdr: h, Rdata: hex.EncodeToString(wire[start:next])}, next, nil
	}
	rr, _, err = dns.UnpackRRWithHeader(h, wire[:next], start)
	if err != nil || !hasItsNames(rr) {
		return nil, next, errMalformed
	}
	return rr, next, nil
}

// parseOPT reads the two options that the guard knows, and leaves the others as they are. The library refuses some that resolvers take.
func parseOPT(h dns.RR_Header, data []byte) *dns.OPT {
	opt := &dns.OPT{Hdr: h}
	for len(data) >= 4 && len(data) >= 4+int(be.Uint16(data[2:])) {
		code, value := be.Uint16(data), data[4:][:be.Uint16(data[2:])]
		var option dns.EDNS0 = &dns.EDNS0_LOCAL{Code: code, Data: value}
		switch {
		case code == dns.EDNS0COOKIE:
			option = &dns.EDNS0_COOKIE{Code: code, Cookie: hex.EncodeToString(value)}
		case code == dns.EDNS0EDE && len(value) >= 2:
			option = &dns.EDNS0_EDE{InfoCode: be.Uint16(value), ExtraText: string(value[2:])}
		}
		opt.Option = append(opt.Option, option)
		data = data[4+len(value):]
	}
	return opt
}

// hasItsNames is false for data that ends before its last name. The library allows that, and would write what follows in the name's place.
func hasItsNames(rr dns.RR) bool {
	switch rr := rr.(type) {
	case *dns.RRSIG:
		return rr.SignerName != ""
	case *dns.SIG:
		return rr.SignerName != ""
	case *dns.SOA:
		return rr.Mbox != ""
	case *dns.MINFO:
		return rr.Email != ""
	case *dns.MX:
		return rr.Mx != ""
	case *dns.RP:
		return rr.Txt != ""
	case *dns.AFSDB:
		return rr.Hostname != ""
	case *dns.RT:
		return rr.Host != ""
	case *dns.PX:
		return rr.Mapx400 != ""
	case *dns.NAPTR:
		return rr.Replacement != ""
	case *dns.SRV:
		return rr.Target != ""
	case *dns.KX:
		return rr.Exchanger != ""
	}
	return true
}

func (m *message) sections() [3]*[]dns.RR { return [3]*[]dns.RR{&m.Answer, &m.Ns, &m.Extra} }

// records yields those of every section, without the ones that are about the message itself.
func (m *message) records() iter.Seq[dns.RR] {
	return func(yield func(dns.RR) bool) {
		for _, section := range m.sections() {
			for _, rr := range *section {
				if !isMeta(rr) && !yield(rr) {
					return
				}
			}
		}
	}
}

// has reports whether any section has such a record.
func (m *message) has(such func(dns.RR) bool) bool {
	for rr := range m.records() {
		if such(rr) {
			return true
		}
	}
	return false
}

func isMeta(rr dns.RR) bool {
	return rr.Header().Rrtype == dns.TypeOPT || rr.Header().Rrtype == dns.TypeTSIG
}

// drop removes the records that are unwanted.
func (m *message) drop(unwanted func(dns.RR) bool) {
	for _, section := range m.sections() {
		before := len(*section)
		*section = slices.DeleteFunc(*section, func(rr dns.RR) bool { return !isMeta(rr) && unwanted(rr) })
		if len(*section) != before {
			m.wire = nil
		}
	}
}

// capTTLs shortens the lives of the chosen records.
func (m *message) capTTLs(seconds uint32, chosen func(dns.RR) bool) {
	for rr := range m.records() {
		if rr.Header().Ttl > seconds && chosen(rr) {
			rr.Header().Ttl = seconds
			m.wire = nil
		}
	}
}

func anyRecord(dns.RR) bool { return true }

// referral returns the zone to which the message refers, or "" if it is no referral.
func (m *message) referral() snapshot.Name {
	if m.Authoritative || m.Rcode != dns.RcodeSuccess || len(m.Answer) > 0 || slices.ContainsFunc(m.Ns, isType(dns.TypeSOA)) {
		return ""
	}
	i := slices.IndexFunc(m.Ns, isType(dns.TypeNS))
	if i < 0 {
		return ""
	}
	return ownerOf(m.Ns[i])
}

// isFailure reports whether the message says nothing about its question.
func (m *message) isFailure() bool {
	return m.Rcode != dns.RcodeSuccess && m.Rcode != dns.RcodeNameError && m.Rcode != dns.RcodeYXDomain
}

// answers reports whether the message repeats a question, in any case of its letters.
func (m *message) answers(q dns.Question) bool {
	if !m.Response || len(m.Question) != 1 {
		return false
	}
	have := m.Question[0]
	return have.Qtype == q.Qtype && have.Qclass == q.Qclass && strings.EqualFold(have.Name, q.Name)
}

func isType(rrtype uint16) func(dns.RR) bool {
	return func(rr dns.RR) bool { return rr.Header().Rrtype == rrtype }
}

// nameOf takes a name that the library has read from a message, and so is valid.
func nameOf(text string) snapshot.Name {
	name, _ := snapshot.ParseName(text)
	return name
}

func ownerOf(rr dns.RR) snapshot.Name { return nameOf(rr.Header().Name) }

// isBelow reports whether name is within zone, and is not its apex.
func isBelow(name, zone snapshot.Name) bool { return name != zone && name.Within(zone) }

// coveredType is a record's type, or for a signature the type that it signs.
func coveredType(rr dns.RR) uint16 {
	if sig, ok := rr.(*dns.RRSIG); ok {
		return sig.TypeCovered
	}
	return rr.Header().Rrtype
}

// addressOf returns the address in an A or AAAA record.
func addressOf(rr dns.RR) (netip.Addr, bool) {
	switch rr := rr.(type) {
	case *dns.A:
		return netip.AddrFromSlice(rr.A.To4())
	case *dns.AAAA:
		return netip.AddrFromSlice(rr.AAAA)
	}
	return netip.Addr{}, false
}
