package zone

import (
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A registrant can choose a label that is one of the zone's NSEC3 hashes. Knot 3.2 then leaves that name's own records out of the ZONEMD
// digest: they are shadowed. If the signed chain vouches for the name, such a digest counts. If not, the records are dropped, and the digest is true.

func isBesideNSEC3(r snapshot.Record) bool {
	return r.Type != dns.TypeNSEC3 && r.Covers() != dns.TypeNSEC3
}

// shadowed returns a name's records other than its NSEC3 record, if it has one, and whether the chain has that name.
func shadowed(s *snapshot.Snapshot, name snapshot.Name, records []snapshot.Record) (own []snapshot.Record, vouched bool) {
	if !has(records, dns.TypeNSEC3) || !slices.ContainsFunc(records, isBesideNSEC3) || has(records, dns.TypeSOA) || len(name) == 1 {
		return nil, false
	}
	for _, n := range decode[*dns.NSEC3](name, records, dns.TypeNSEC3) {
		label, err := snapshot.ParseName(dns.HashName(name.String(), n.Hash, n.Iterations, n.Salt))
		vouched = vouched || err == nil && has(s.Lookup(label[:len(label)-1]+name.Parent()), dns.TypeNSEC3)
	}
	return slices.DeleteFunc(slices.Clone(records), func(r snapshot.Record) bool { return !isBesideNSEC3(r) }), vouched
}

// asKnotDigests returns a name's records without those that are shadowed and vouched for.
func asKnotDigests(s *snapshot.Snapshot, name snapshot.Name) []snapshot.Record {
	records := s.Lookup(name)
	if _, vouched := shadowed(s, name, records); vouched {
		return slices.DeleteFunc(records, isBesideNSEC3)
	}
	return records
}

// withoutShadowed drops those that nothing vouches for, unless the digest covers them. last is as for [Publishable].
func withoutShadowed(s, last *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	if SealsOf(s) != (Seals{DNSSEC: true, ZONEMD: true}) || s.CheckWithin(snapshot.MaxLimit) != nil {
		return s, nil
	}
	if last == nil || SealsOf(last) != SealsOf(s) {
		last = snapshot.Empty()
	}
	var edits []snapshot.Edit
	for d := range snapshot.Differences(last, s) {
		if own, vouched := shadowed(s, d.Name, d.New); own != nil && !vouched {
			edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: d.Name, Records: own})
		}
	}
	if edits == nil || verifyDigest(s, FindApex(s)) == nil {
		return s, nil
	}
	return Apply(s, edits)
}
