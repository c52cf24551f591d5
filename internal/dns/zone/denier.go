package zone

import (
	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A Denier reads the chain by which a signed zone denies names, a record at a time. It takes only well-formed records.
type Denier struct {
	chain chain
	apex  snapshot.Name
}

// DenierAt returns that of the zone whose apex has those records, or nil if the zone is unsigned.
func DenierAt(apex snapshot.Name, records []snapshot.Record) (*Denier, error) {
	if !has(records, dns.TypeDNSKEY) || !has(records, dns.TypeRRSIG) {
		return nil, nil
	}
	c := chainAt(records)
	if err := c.check(); err != nil {
		return nil, err
	}
	return &Denier{c, apex}, nil
}

// Type returns NSEC or NSEC3.
func (d *Denier) Type() uint16 {
	if d.chain == nsec {
		return dns.TypeNSEC
	}
	return dns.TypeNSEC3
}

// Owner returns where the record stands, or would stand, that describes a name.
func (d *Denier) Owner(name snapshot.Name) snapshot.Name {
	if d.chain == nsec {
		return name
	}
	return hashedName([]byte(d.chain.hash(name)), d.apex)
}

// A Span is what one record of the chain says: that there is no other between two owners.
type Span struct {
	From, To snapshot.Name
	OptOut   bool // unsigned delegations, and the names above them, may lie in between
}

// Span returns that of an owner's records, unless they have none of the chain, or several.
func (d *Denier) Span(owner snapshot.Name, records []snapshot.Record) (_ Span, ok bool) {
	links := d.chain.links(records, d.apex)
	if len(links) != 1 {
		return Span{}, false
	}
	return Span{owner, links[0].next, links[0].optOut}, true
}

// leadsBelow reports whether s ends at a name below its owner.
func (s Span) leadsBelow() bool { return s.To != s.From && s.To.Within(s.From) }

// Types returns those that the chain's record among an owner's lists, less the proofs.
func (d *Denier) Types(records []snapshot.Record) (types []uint16) {
	for _, l := range d.chain.links(records, d.apex) {
		types = append(types, l.types()...)
	}
	return types
}

// Covers reports whether an owner would lie strictly within s. The last span leads round to the first.
func (s Span) Covers(owner snapshot.Name) bool {
	after, before := Compare(s.From, owner) < 0, Compare(owner, s.To) < 0
	return after && before || (after || before) && Compare(s.To, s.From) <= 0
}

// Exists reports whether records make their owner exist. NSEC3 records and their signatures do not.
func Exists(records []snapshot.Record) bool { return node{records: records}.answers() }
