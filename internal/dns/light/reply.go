package light

import (
	"math"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// An rrset stands for those of a name's records that have a type, and their signatures.
type rrset struct {
	owner   snapshot.Name
	records []snapshot.Record
	rrtype  uint16
	maxTTL  uint32
	bare    bool // it is a child zone's, so any signature is left over from before the delegation
}

func setOf(owner snapshot.Name, records []snapshot.Record, rrtype uint16) rrset {
	return rrset{owner: owner, records: records, rrtype: rrtype, maxTTL: math.MaxUint32}
}

// A section is one of a DNS message. It has each RRset once.
type section []rrset

func (s section) has(owner snapshot.Name, rrtype uint16) bool {
	return slices.ContainsFunc(s, func(set rrset) bool { return set.rrtype == rrtype && set.owner == owner })
}

func (s *section) add(set rrset) {
	if !s.has(set.owner, set.rrtype) {
		*s = append(*s, set)
	}
}

func (s section) spell(signatures bool) (rrs []dns.RR) {
	for _, set := range s {
		records := slices.Clone(ofType(set.records, set.rrtype))
		for _, r := range ofType(set.records, dns.TypeRRSIG) {
			if signatures && !set.bare && r.Covers() == set.rrtype {
				records = append(records, r)
			}
		}
		for _, r := range records {
			r.TTL = min(r.TTL, set.maxTTL)
			rrs = append(rrs, spell(set.owner, r))
		}
	}
	return rrs
}

// spell leaves a record's data as it is, but lets an NS record be compressed: a referral to "com." then fits a packet.
func spell(owner snapshot.Name, r snapshot.Record) dns.RR {
	if r.Type == dns.TypeNS {
		if rr, err := zone.RR(owner, r); err == nil {
			return rr
		}
	}
	return zone.Opaque(owner, r)
}

// A reply is the answer to one question, as it is put together.
type reply struct {
	*view
	rrtype uint16

	rcode                          int
	authoritative                  bool
	answers, authority, additional section
	proofs                         section // the rest of the authority section, for those who ask for DNSSEC
}

func (r *reply) message(dnssec bool) *dns.Msg {
	m := &dns.Msg{Answer: r.answers.spell(dnssec), Ns: r.authority.spell(dnssec), Extra: r.additional.spell(false)}
	if m.Rcode, m.Authoritative = r.rcode, r.authoritative; dnssec {
		m.Ns = append(m.Ns, r.proofs.spell(true)...)
	}
	return m
}
