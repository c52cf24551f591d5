package zone

import (
	"fmt"
	"iter"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A node is a name as DNSSEC sees it. Its NSEC3 records only lodge there: they describe another
// name, and a registrant may well have a label that is that name's hash (RFC 5155, appendix A).
type node struct {
	name    snapshot.Name
	records []snapshot.Record
	cut     bool // it has NS records, and is not the apex
	hidden  bool // it is below a cut or a DNAME record, as glue is, or outside the zone
	linked  bool // it is hidden, but the chain of NSEC records takes it in: see [view.linksBelow]
	nested  bool // it is hidden, but may have a link: see [isNested]
}

// A view is a well-formed signed zone, with what its apex says of all its names.
type view struct {
	snapshot *snapshot.Snapshot
	apex     snapshot.Name
	keys     []key
	chain    chain
	moved    bool // the apex has a DNAME record
}

func viewOf(s *snapshot.Snapshot) view {
	apex := FindApex(s)
	records := s.Lookup(apex)
	return view{s, apex, keysOf(s, apex), chainAt(records), has(records, dns.TypeDNAME)}
}

// above yields the names between a name of the zone and the apex.
func (v view) above(name snapshot.Name) iter.Seq[snapshot.Name] {
	return func(yield func(snapshot.Name) bool) {
		for above := name.Parent(); len(above) > max(len(v.apex), 1) && yield(above); {
			above = above.Parent()
		}
	}
}

func (v view) lookup(name snapshot.Name) node { return v.node(name, v.snapshot.Lookup(name)) }

func (v view) node(name snapshot.Name, records []snapshot.Record) node {
	n := node{name: name, records: v.asSigned(name, records), cut: name != v.apex && has(records, dns.TypeNS)}
	if !name.Within(v.apex) {
		n.hidden = true
		return n
	}
	if hider := v.hiderOf(name); hider != "" {
		n.hidden = true
		n.linked = has(records, dns.TypeNSEC) && v.linksBelow(hider, v.snapshot.Lookup(hider))
		n.nested = n.cut && isNested(name, records, hider, v.snapshot.Lookup(hider))
	}
	return n
}

// hiderOf returns the highest cut or owner of a DNAME record above a name of the zone, or "" if there is none.
func (v view) hiderOf(name snapshot.Name) (hider snapshot.Name) {
	if v.moved && name != v.apex {
		return v.apex
	}
	for above := range v.above(name) {
		if hidesBelow(v.snapshot.Lookup(above)) {
			hider = above
		}
	}
	return hider
}

// linksBelow reports whether the zone's chain is of NSEC records, and leads from a name to one below it.
// Most signers lead it past the names that are hidden, but PowerDNS leads it through them.
func (v view) linksBelow(name snapshot.Name, records []snapshot.Record) bool {
	if v.chain != nsec {
		return false
	}
	return slices.ContainsFunc(nsec.links(records, v.apex), func(l link) bool { return Span{From: name, To: l.next}.leadsBelow() })
}

// isPassedBy reports whether n is hidden, and the chain of NSEC records leads past it. An NSEC record there is spare.
func (n node) isPassedBy() bool { return n.hidden && !n.linked }

// hidesBelow reports whether the records of a name, other than the apex, hide the names below it.
func hidesBelow(records []snapshot.Record) bool {
	return has(records, dns.TypeNS) || has(records, dns.TypeDNAME)
}

// answers reports whether the zone answers for n from records of its own.
func (n node) answers() bool {
	own := func(r snapshot.Record) bool { return r.Type != dns.TypeNSEC3 && r.Type != dns.TypeRRSIG }
	return !n.hidden && len(n.records) > 0 && (!has(n.records, dns.TypeNSEC3) || slices.ContainsFunc(n.records, own))
}

// types lists the types for which the zone answers at n, less the proofs.
func (n node) types() (types []uint16) {
	for _, r := range n.records {
		if !n.hidden && !isProof(r.Type) && (!n.cut || r.Type == dns.TypeNS || r.Type == dns.TypeDS) {
			types = append(types, r.Type)
		}
	}
	return slices.Compact(types)
}

// signed lists the types of those RRsets of n that need a signature.
func (n node) signed() []uint16 {
	types := slices.DeleteFunc(n.types(), func(t uint16) bool { return n.cut && t == dns.TypeNS })
	if !n.isPassedBy() && has(n.records, dns.TypeNSEC) {
		types = append(types, dns.TypeNSEC)
	}
	if has(n.records, dns.TypeNSEC3) {
		types = append(types, dns.TypeNSEC3)
	}
	return types
}

// checkLinks returns an error unless links, which are of chain c, are one record that lists the types of n.
func (n node) checkLinks(c chain, links []link) error {
	switch {
	case len(links) == 0:
		return fmt.Errorf("%v has no %v record", n.name, c)
	case len(links) > 1:
		return fmt.Errorf("%v has %d %v records, and may have one", n.name, len(links), c)
	case !slices.Equal(links[0].types(), n.types()):
		return fmt.Errorf("the %v record for %v lists other types than it has", c, n.name)
	}
	return nil
}

// signers yields the key that each of n's signatures names, whether or not the signature is needed.
func (n node) signers(yield func(keyID) bool) {
	for _, r := range n.records {
		if r.Type == dns.TypeRRSIG && !yield(rrsig(r.Data).keyID()) {
			return
		}
	}
}

func (n node) rrset(rrtype uint16) []snapshot.Record {
	return slices.DeleteFunc(slices.Clone(n.records), func(r snapshot.Record) bool { return r.Type != rrtype })
}
