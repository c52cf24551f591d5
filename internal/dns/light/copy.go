package light

import (
	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Answer is like the function [Answer], for one who holds the whole zone, and its shape.
func (p *Prover) Answer(s *snapshot.Snapshot, shape *zone.Shape, name snapshot.Name, rrtype uint16, dnssec bool) (*dns.Msg, error) {
	z := viewFor(whole{s, &p.signposts, func(int) error { return nil }}, name)
	z.shape = shape
	return z.message(name, rrtype, dnssec)
}

// resolveByShape is [reply.resolveAbsent] where the zone's shape says what exists, and the chain only proves it.
func (r *reply) resolveByShape(name, holder snapshot.Name) (alias snapshot.Name) {
	encloser := name
	for encloser != holder && !r.shape.HasBelow(encloser) {
		encloser = encloser.Parent()
	}
	if encloser == name {
		return r.answerFrom(name, name, nil)
	}
	provable := encloser // which is higher if opt-out has left the encloser out
	if r.denier != nil {
		var span zone.Span
		provable, span = r.encloser(name)
		r.addProof(span.From)
	}
	wildcard := zone.WildcardAt(encloser)
	records := r.lookup(wildcard)
	if r.answeringType(records) == dns.TypeNone {
		r.proveTypes(name)
	}
	if zone.Exists(records) || r.shape.HasBelow(wildcard) {
		return r.answerFrom(name, wildcard, records)
	}
	r.deny(dns.RcodeNameError)
	r.proveTypes(zone.WildcardAt(provable))
	return ""
}
