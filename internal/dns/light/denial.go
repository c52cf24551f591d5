package light

import (
	"encoding/binary"
	"fmt"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Only the trie says whether a name has records. But it cannot show that a name has nothing below it, on which
// NXDOMAIN and wildcards depend. That is left to the zone's chain (RFC 4035, section 3.1.3, and RFC 5155,
// section 7.2). Where there is none, or it opts out, there is no answer unless a name below is shown.
// See journal/absent-names-fail-safe.md.

// resolveAbsent is resolve for a name without records, under no delegation.
func (r *reply) resolveAbsent(name snapshot.Name) (alias snapshot.Name) {
	holder := name // becomes the nearest name above that has records
	for holder != r.apex && !zone.Exists(r.lookup(holder)) {
		holder = holder.Parent()
	}
	if r.shape != nil {
		return r.resolveByShape(name, holder)
	}
	if r.denier == nil {
		r.denyRecords(name, holder)
		return ""
	}
	encloser, span := r.encloser(name)
	switch {
	case !encloser.Within(holder):
		r.fail(fmt.Errorf("the zone is broken: its chain denies %v, which has records", holder))
		return ""
	case encloser == name: // an empty non-terminal
		return r.answerFrom(name, name, nil)
	case span.OptOut:
		r.denyRecords(name, holder)
		return ""
	}
	r.addProof(span.From)
	wildcard := zone.WildcardAt(encloser)
	if records := r.lookup(wildcard); zone.Exists(records) {
		if r.answeringType(records) == dns.TypeNone {
			r.proveEncloser(encloser)
		}
		return r.answerFrom(name, wildcard, records)
	}
	r.proveEncloser(encloser)
	if r.proveTypes(wildcard) {
		r.deny(End{Name: name})
	} else {
		r.deny(End{Name: encloser, Records: r.lookup(encloser), Absent: name})
	}
	return ""
}

// denyRecords answers for a name that the chain leaves open, as it does each name between it and holder.
func (r *reply) denyRecords(name, holder snapshot.Name) {
	r.answerFrom(name, name, nil)
	if r.showsBelow(name) {
		return
	}
	for _, above := range descent(holder, name.Parent()) {
		if r.answeringType(r.lookup(zone.WildcardAt(above))) != dns.TypeNone {
			r.fail(ErrWildcard)
		}
	}
	r.fail(ErrUndecided)
}

// showsBelow is false for a prover, which cannot search its trie for the names below another.
func (z *view) showsBelow(name snapshot.Name) bool {
	partial, ok := z.source.(partialSource)
	if !ok {
		return false
	}
	shown, err := partial.showsBelow(name)
	if err != nil {
		z.fail(err)
	}
	return shown
}

// deny adds the SOA record, whose last field bounds its TTL here (RFC 2308).
func (r *reply) deny(end End) {
	soa := SetOf(r.apex, r.lookup(r.apex), dns.TypeSOA)
	for _, record := range ofType(soa.Records, dns.TypeSOA) {
		soa.MaxTTL = binary.BigEndian.Uint32(record.Data[len(record.Data)-4:])
	}
	if end.Absent != "" {
		r.Rcode = dns.RcodeNameError
	}
	r.End = end
	r.Authority.add(soa)
}

// proveTypes adds the records that tell a validator which types a name has, if any. It reports whether they say that it exists.
func (r *reply) proveTypes(name snapshot.Name) bool {
	if r.denier == nil {
		return false
	}
	encloser, span := r.encloser(name)
	r.proveEncloser(encloser)
	r.addProof(span.From)
	return encloser == name
}

// proveEncloser shows that a name exists. An NSEC record that covers a name below it does so by itself.
func (r *reply) proveEncloser(name snapshot.Name) {
	if r.denier.Type() == dns.TypeNSEC3 {
		owner := r.denier.Owner(name)
		r.checkLink(name, owner)
		r.addProof(owner)
	}
}

func (r *reply) addProof(owner snapshot.Name) {
	records := r.lookup(owner)
	r.checkProof(owner, records)
	if r.denier.Type() == dns.TypeNSEC {
		r.checkLink(owner, owner)
	}
	r.Proofs.add(SetOf(owner, records, r.denier.Type()))
}

// encloser returns the lowest name at or above name that the chain shows to exist. The
// span is name's own, or else the one that covers the next name down.
func (z *view) encloser(name snapshot.Name) (snapshot.Name, zone.Span) {
	if own, ok := z.spanOf(name); ok {
		return name, own
	}
	if z.denier.Type() == dns.TypeNSEC {
		span := z.cover(name)
		for name != z.apex && !span.From.Within(name) && !span.To.Within(name) {
			name = name.Parent()
		}
		return name, span
	}
	for ; name != z.apex; name = name.Parent() {
		if _, ok := z.spanOf(name.Parent()); ok {
			return name.Parent(), z.cover(z.denier.Owner(name))
		}
	}
	z.fail(errChain)
	return z.apex, zone.Span{From: z.apex, To: z.apex}
}

// spanOf returns the span of the record that describes a name, if there is one.
func (z *view) spanOf(name snapshot.Name) (_ zone.Span, ok bool) {
	owner := z.denier.Owner(name)
	return z.denier.Span(owner, z.lookup(owner))
}

// cover returns the span that covers an owner.
func (z *view) cover(owner snapshot.Name) zone.Span {
	from, err := z.source.covering(z, owner)
	if err == nil {
		if span, ok := z.spanOver(from, owner); ok {
			return span
		}
		err = errChain
	}
	z.fail(err)
	return zone.Span{From: z.apex, To: z.apex}
}

// spanOver returns the span that begins at from, if that is part of the chain and covers an owner.
func (z *view) spanOver(from, owner snapshot.Name) (_ zone.Span, ok bool) {
	span, ok := z.denier.Span(from, z.lookup(from))
	return span, ok && span.Covers(owner) && z.mayOwnSpan(from)
}

// showsSpanOver is [view.spanOver] for a guess, about which the source may hide names. That is no error of z's.
func (z *view) showsSpanOver(from, owner snapshot.Name) bool {
	trial := *z
	trial.err = nil
	_, ok := trial.spanOver(from, owner)
	return ok && trial.err == nil
}

// mayOwnSpan reports whether a name is at a place where the chain can have a record. A signer may leave
// NSEC records below a new delegation. Those are cosigned too, and deny names that have been added since.
// But if the chain leads from the delegation to a name below it, as PowerDNS's does, those records are part of it,
// and may be given out where they say nothing of the domain's own names.
func (z *view) mayOwnSpan(name snapshot.Name) bool {
	if z.denier.Type() == dns.TypeNSEC3 || !name.Within(z.apex) {
		return name.Parent() == z.apex
	}
	at, records := z.descend(name)
	return at == name || z.denier.MayLinkBelow(at, records, name, z.lookup(name))
}
