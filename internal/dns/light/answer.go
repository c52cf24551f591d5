package light

import (
	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// This file is section 4.3.2 of RFC 1034, as RFC 4035 and RFC 6672 amend it.

const (
	// maxAliases are followed in one answer. A resolver asks for the rest.
	maxAliases = 5
	// maxServers of one NS RRset get their addresses. The gate takes no more records than that.
	maxServers = 100
)

func (z *view) answer(name snapshot.Name, rrtype uint16) *reply {
	r := &reply{view: z, rrtype: rrtype, Reply: Reply{Apex: z.apex, Authoritative: z.apex != ""}}
	if z.apex == "" {
		r.Rcode = dns.RcodeRefused
		return r
	}
	if name == z.apex && rrtype == dns.TypeNS {
		r.addAddresses(z.lookup(name))
	}
	for range maxAliases {
		if name = r.resolve(name); name == "" || !name.Within(z.apex) || r.Answers.has(name, dns.TypeCNAME) {
			break
		}
	}
	return r
}

// resolve adds what the zone says of one name, and returns the name for which that is an alias, or "".
func (r *reply) resolve(name snapshot.Name) snapshot.Name {
	at, records := r.descend(name)
	if has(records, zone.TypeAsideDS) {
		r.atApex = r.lookup(r.apex)
	}
	switch {
	case r.isCut(at, records) && (at != name || r.rrtype != dns.TypeDS):
		r.refer(at, records)
		return ""
	case at != name:
		return r.redirect(name, at, records)
	case zone.Exists(records):
		return r.answerFrom(name, name, records)
	}
	return r.resolveAbsent(name)
}

// answeringType returns the type of those among a name's records that answer the question, or 0.
func (r *reply) answeringType(records []snapshot.Record) uint16 {
	for _, record := range records {
		// One RRset is enough for ANY (RFC 8482). An NSEC3 record describes another name.
		if record.Type != dns.TypeNSEC3 && (record.Type == r.rrtype || r.rrtype == dns.TypeANY && record.Type != dns.TypeRRSIG && record.Type != dns.TypeNSEC) {
			return record.Type
		}
	}
	if has(records, dns.TypeCNAME) {
		return dns.TypeCNAME
	}
	return dns.TypeNone
}

// answerFrom answers for a name with the records of source, which is that name or its wildcard.
func (r *reply) answerFrom(name, source snapshot.Name, records []snapshot.Record) (alias snapshot.Name) {
	rrtype := r.answeringType(records)
	r.checkAnswer(source, rrtype, records)
	if rrtype == dns.TypeNone {
		r.deny(End{Name: name, Records: records})
		r.proveTypes(source)
		return ""
	}
	if r.Answers.add(SetOf(name, records, rrtype)); rrtype == r.rrtype || r.rrtype == dns.TypeANY {
		return ""
	}
	return target(ofType(records, rrtype)[0])
}

// redirect answers for a name below a DNAME record.
func (r *reply) redirect(name, at snapshot.Name, records []snapshot.Record) (alias snapshot.Name) {
	r.Answers.add(SetOf(at, records, dns.TypeDNAME))
	dname := ofType(records, dns.TypeDNAME)[0]
	if alias = name[:len(name)-len(at)] + target(dname); !alias.Valid() {
		r.Rcode = dns.RcodeYXDomain
		return ""
	}
	made := SetOf(name, []snapshot.Record{{Type: dns.TypeCNAME, TTL: dname.TTL, Data: []byte(alias)}}, dns.TypeCNAME)
	made.Bare = true
	r.Answers.add(made)
	if r.rrtype == dns.TypeCNAME {
		return ""
	}
	return alias
}

func (r *reply) refer(cut snapshot.Name, records []snapshot.Record) {
	r.Authoritative = len(r.Answers) > 0
	r.End = End{Name: cut, Records: records}
	servers := SetOf(cut, records, dns.TypeNS)
	servers.Bare = true
	r.Authority.add(servers)
	if has(records, dns.TypeDS) && r.denier != nil {
		r.checkAnswer(cut, dns.TypeDS, records)
		r.Proofs.add(SetOf(cut, records, dns.TypeDS))
	} else {
		r.proveTypes(cut)
	}
	r.addAddresses(records)
}

// addAddresses adds those that the zone has for the servers that NS records name.
func (r *reply) addAddresses(records []snapshot.Record) {
	servers := ofType(records, dns.TypeNS)
	servers = servers[:min(len(servers), maxServers)]
	for _, ns := range servers {
		if server := target(ns); server.Within(r.apex) {
			addresses := r.lookup(server)
			if r.Additional == nil && len(addresses) > 0 {
				r.Additional = make(Section, 0, 2*len(servers))
			}
			r.Additional.add(SetOf(server, addresses, dns.TypeA))
			r.Additional.add(SetOf(server, addresses, dns.TypeAAAA))
		}
	}
}
