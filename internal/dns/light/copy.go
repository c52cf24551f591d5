package light

import (
	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Reply is like [ReplyFrom], for one who holds the whole zone and its shape, and has checked the form of its records.
func (p *Prover) Reply(s *snapshot.Snapshot, shape *zone.Shape, name snapshot.Name, rrtype uint16) (*Reply, error) {
	z := viewFor(copied{p, s}, name)
	z.shape = shape
	return z.reply(name, rrtype)
}

// Answer is [Prover.Reply] as a message.
func (p *Prover) Answer(s *snapshot.Snapshot, shape *zone.Shape, name snapshot.Name, rrtype uint16, dnssec bool) (*dns.Msg, error) {
	r, err := p.Reply(s, shape, name, rrtype)
	if err != nil {
		return nil, err
	}
	return r.Message(dnssec), nil
}

// copied is the source that a snapshot of well-formed records is.
type copied struct {
	*Prover
	snapshot *snapshot.Snapshot
}

func (c copied) lookup(name snapshot.Name) ([]snapshot.Record, error) {
	return c.popular.lookup(c.snapshot, name), nil
}

func (c copied) covering(z *view, owner snapshot.Name) (snapshot.Name, error) {
	from, err := c.signposts.search(c, z, owner, func(int) error { return nil })
	if err == nil {
		c.signposts.addWhileFew(z.denier.Owner(z.apex), from)
	}
	return from, err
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
	r.deny(End{Name: encloser, Records: r.lookup(encloser), Absent: name})
	r.proveTypes(zone.WildcardAt(provable))
	return ""
}
