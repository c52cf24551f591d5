package zone

import (
	"fmt"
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
}

// hides reports whether the names below n are hidden by n's own records.
func (n node) hides() bool { return n.cut || has(n.records, dns.TypeDNAME) }

// answers reports whether the zone answers for n from records of its own.
func (n node) answers() bool {
	own := func(r snapshot.Record) bool { return r.Type != dns.TypeNSEC3 && r.Type != dns.TypeRRSIG }
	return !n.hidden && len(n.records) > 0 && (!has(n.records, dns.TypeNSEC3) || slices.ContainsFunc(n.records, own))
}

// optional reports whether opt-out may leave n out, for all that its own records say.
func (n node) optional() bool { return !n.answers() || n.cut && !has(n.records, dns.TypeDS) }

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
	if !n.hidden && has(n.records, dns.TypeNSEC) {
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

// spares returns those NSEC and NSEC3 records of n that are not in chain c, with their signatures.
// A signer leaves them below a new delegation, and has them while it builds a chain or takes one down.
func (n node) spares(c chain) (spares []snapshot.Record) {
	for _, rrtype := range []uint16{dns.TypeNSEC, dns.TypeNSEC3} {
		used := slices.ContainsFunc(n.records, func(r snapshot.Record) bool {
			of, _ := chainOf(r)
			return r.Type == rrtype && of == c && !(n.hidden && c == nsec)
		})
		for _, r := range n.records {
			if !used && (r.Type == rrtype || r.Covers() == rrtype && has(n.records, rrtype)) {
				spares = append(spares, r)
			}
		}
	}
	return spares
}
