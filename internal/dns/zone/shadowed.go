package zone

import (
	"slices"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A registrant can choose a label that is one of the zone's NSEC3 hashes. Knot 3.2 then leaves that name's own records out of the ZONEMD
// digest: they are shadowed. Such a digest counts if the signer vouches for the name: by its chain, or by glue below it, which the digest covers.
// If not, the records are dropped, and the digest is true.

func isBesideNSEC3(r snapshot.Record) bool {
	return r.Type != dns.TypeNSEC3 && r.Covers() != dns.TypeNSEC3
}

// shadows finds the shadowed records of a zone.
type shadows struct {
	zone    *snapshot.Snapshot
	parents func() map[snapshot.Name]bool // the hash labels that have a name below them
}

func shadowsOf(s *snapshot.Snapshot) shadows {
	return shadows{s, sync.OnceValue(func() map[snapshot.Name]bool {
		parents, apex := map[snapshot.Name]bool{}, FindApex(s)
		for name := range s.Names() {
			for len(name) > len(apex) {
				if name = name.Parent(); len(name) > len(apex) && beginsWithHash(name) {
					parents[name] = true
				}
			}
		}
		return parents
	})}
}

// at returns a name's records other than its NSEC3 record, if it has one, and whether the signer vouches for that name.
func (z shadows) at(name snapshot.Name, records []snapshot.Record) (own []snapshot.Record, vouched bool) {
	if !has(records, dns.TypeNSEC3) || !slices.ContainsFunc(records, isBesideNSEC3) || has(records, dns.TypeSOA) || len(name) == 1 {
		return nil, false
	}
	for _, n := range decode[*dns.NSEC3](name, records, dns.TypeNSEC3) {
		label, err := snapshot.ParseName(dns.HashName(name.String(), n.Hash, n.Iterations, n.Salt))
		vouched = vouched || err == nil && has(z.zone.Lookup(label[:len(label)-1]+name.Parent()), dns.TypeNSEC3)
	}
	return slices.DeleteFunc(slices.Clone(records), func(r snapshot.Record) bool { return !isBesideNSEC3(r) }), vouched || z.parents()[name]
}

// asKnotDigests returns a name's records without those that are shadowed and vouched for.
func (z shadows) asKnotDigests(s *snapshot.Snapshot, name snapshot.Name) []snapshot.Record {
	records := s.Lookup(name)
	if _, vouched := z.at(name, records); vouched {
		return slices.DeleteFunc(records, isBesideNSEC3)
	}
	return records
}

// withoutShadowed drops those that nothing vouches for, unless the digest covers them. Like the digest, it reads all names.
func withoutShadowed(s *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	if SealsOf(s) != (Seals{DNSSEC: true, ZONEMD: true}) || s.CheckWithin(snapshot.MaxLimit) != nil {
		return s, nil
	}
	z := shadowsOf(s)
	var edits []snapshot.Edit
	for name, records := range s.All() {
		if own, vouched := z.at(name, records); own != nil && !vouched {
			edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: name, Records: own})
		}
	}
	if edits == nil || verifyDigest(s, FindApex(s)) == nil {
		return s, nil
	}
	return Apply(s, edits)
}
