package zone

import (
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// AltersNothingSigned reports whether a zone has DNSSEC and no ZONEMD record, and next differs from it only in the servers of
// names that stay delegated, and in addresses below those. Then next verifies if it does. The work ends at the first other difference.
func AltersNothingSigned(s, next *snapshot.Snapshot) bool {
	if SealsOf(s) != (Seals{DNSSEC: true}) {
		return false
	}
	v := view{snapshot: s, apex: FindApex(s)}
	for d := range snapshot.Differences(s, next) {
		only := func(types ...uint16) bool {
			return !slices.ContainsFunc(slices.Concat(d.Removed(), d.Added()), func(r snapshot.Record) bool { return !slices.Contains(types, r.Type) })
		}
		servers := d.Name != v.apex && has(d.Old, dns.TypeNS) && has(d.New, dns.TypeNS) && only(dns.TypeNS)
		if !servers && !(only(dns.TypeA, dns.TypeAAAA) && v.belowACut(d.Name)) {
			return false
		}
	}
	return true
}

func (v view) belowACut(name snapshot.Name) bool {
	for above := range v.above(name) {
		if has(v.snapshot.Lookup(above), dns.TypeNS) {
			return true
		}
	}
	return false
}
