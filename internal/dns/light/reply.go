package light

import (
	"math"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/dnsserver"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// An RRset stands for those of a name's records that have a type, and their signatures.
type RRset struct {
	Owner   snapshot.Name
	Records []snapshot.Record // all of the name's, sorted by type. They are shared
	Type    uint16
	MaxTTL  uint32
	Bare    bool // the zone does not sign it, so any signature is left over from before a delegation
}

// SetOf returns an RRset with the TTLs that its records have.
func SetOf(owner snapshot.Name, records []snapshot.Record, rrtype uint16) RRset {
	return RRset{Owner: owner, Records: records, Type: rrtype, MaxTTL: math.MaxUint32}
}

// Data returns the records of the set, without signatures.
func (s RRset) Data() []snapshot.Record { return ofType(s.Records, s.Type) }

// A Section is one of a DNS message. It has each RRset once.
type Section []RRset

func (s Section) has(owner snapshot.Name, rrtype uint16) bool {
	return slices.ContainsFunc(s, func(set RRset) bool { return set.Type == rrtype && set.Owner == owner })
}

func (s *Section) add(set RRset) {
	if has(set.Records, set.Type) && !s.has(set.Owner, set.Type) {
		*s = append(*s, set)
	}
}

// A Reply is what the zone says to one question.
type Reply struct {
	Apex          snapshot.Name // empty if the question is outside the zone
	Rcode         int
	Authoritative bool

	Answers, Authority, Additional Section
	// Proofs is the rest of the authority section, for those who ask for DNSSEC.
	Proofs Section
	// End is what those must prove. It is zero if the reply ends in records that answer.
	End End

	atApex []snapshot.Record // nil unless a DS record of the reply's may have been set aside
}

// unfitDS returns the DS records of a set that have been set aside. Its signatures cover those too.
func (r *Reply) unfitDS(set RRset) []snapshot.Record {
	const beforeDigest = 4
	if r.atApex == nil || set.Type != dns.TypeDS {
		return nil
	}
	unfit := zone.KeysAt(r.Apex, r.atApex).UnfitDS(set.Owner, set.Records)
	return slices.DeleteFunc(unfit, func(record snapshot.Record) bool { return len(record.Data) <= beforeDigest })
}

// An End is the name at which a reply ends: in a delegation, or in a denial.
type End struct {
	Name    snapshot.Name     // the delegation, the name that lacks the type, or the closest encloser of Absent
	Records []snapshot.Record // those of Name, or of the wildcard that stands for it
	Absent  snapshot.Name     // for NXDOMAIN, the name that does not exist
}

// each calls add with the records of the message, in order.
func (r *Reply) each(dnssec bool, add func(dnsserver.Section, snapshot.Name, snapshot.Record)) {
	write := func(to dnsserver.Section, sets Section, signatures bool) {
		for _, set := range sets {
			unfit := r.unfitDS(set)
			// BIND cannot read such a record. In a referral, that could make it take the zone's server for one without EDNS.
			if len(unfit) > 0 && to != dnsserver.Answer {
				continue
			}
			for _, record := range append(slices.Clip(set.Data()), unfit...) {
				record.TTL = min(record.TTL, set.MaxTTL)
				add(to, set.Owner, record)
			}
			if !signatures || set.Bare {
				continue
			}
			for _, record := range set.Records {
				if record.Covers() == set.Type {
					record.TTL = min(record.TTL, set.MaxTTL)
					add(to, set.Owner, record)
				}
			}
		}
	}
	write(dnsserver.Answer, r.Answers, dnssec)
	write(dnsserver.Authority, r.Authority, dnssec)
	if dnssec {
		write(dnsserver.Authority, r.Proofs, true)
	}
	write(dnsserver.Additional, r.Additional, false)
}

// Send responds to a query.
func (r *Reply) Send(q *dnsserver.Query) {
	response := q.Respond(r.Rcode, r.Authoritative)
	r.each(q.DNSSEC, response.Add)
	response.Send()
}

// Message returns the code, the AA flag and the three sections.
func (r *Reply) Message(dnssec bool) *dns.Msg {
	m := &dns.Msg{MsgHdr: dns.MsgHdr{Rcode: r.Rcode, Authoritative: r.Authoritative}}
	sections := [...]*[]dns.RR{dnsserver.Answer: &m.Answer, dnsserver.Authority: &m.Ns, dnsserver.Additional: &m.Extra}
	r.each(dnssec, func(to dnsserver.Section, owner snapshot.Name, record snapshot.Record) {
		*sections[to] = append(*sections[to], spell(owner, record))
	})
	return m
}

// spell leaves a record's data as it is, but lets an NS record be compressed.
func spell(owner snapshot.Name, r snapshot.Record) dns.RR {
	if r.Type == dns.TypeNS {
		if rr, err := zone.RR(owner, r); err == nil {
			return rr
		}
	}
	return zone.Opaque(owner, r)
}

// A reply is a [Reply] while it is put together.
type reply struct {
	*view
	rrtype uint16
	Reply
}
