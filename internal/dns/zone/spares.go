package zone

import (
	"fmt"
	"slices"
	"sync"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// Unbound, BIND and NSD deny a name by the nearest NSEC record before it, and Unbound by the nearest NSEC3 record too. If that is not in
// the zone's chain, validators refuse the denial. A resolver must pass on all that is cosigned, so such records are dropped before that.

// spares returns those NSEC and NSEC3 records of n that are not in chain c, with their signatures.
// A signer leaves them below a new delegation, and has them while it builds a chain or takes one down.
func (n node) spares(c chain) (spares []snapshot.Record) {
	for _, rrtype := range []uint16{dns.TypeNSEC, dns.TypeNSEC3} {
		used := slices.ContainsFunc(n.records, func(r snapshot.Record) bool {
			of, _ := chainOf(r)
			return r.Type == rrtype && of == c && !(n.isPassedBy() && c == nsec)
		})
		for _, r := range n.records {
			if !used && (r.Type == rrtype || r.Covers() == rrtype && has(n.records, rrtype)) {
				spares = append(spares, r)
			}
		}
	}
	return spares
}

// WithoutSpares returns a signer's zone without the NSEC and NSEC3 records that are not in its chain. It returns s itself
// if a ZONEMD record covers those, or if s is malformed. last is nil, or an earlier result whose chain was whole: the cost then follows their difference.
func WithoutSpares(s, last *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	if SealsOf(s).ZONEMD {
		return s, nil
	}
	var edits []snapshot.Edit
	for name, spares := range sparesSince(s, last) {
		edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: name, Records: spares})
	}
	if edits == nil {
		return s, nil
	}
	return Apply(s, edits)
}

// sparesSince returns the [node.spares] of each name that has any. last is as for [WithoutSpares].
func sparesSince(s, last *snapshot.Snapshot) map[snapshot.Name][]snapshot.Record {
	if !SealsOf(s).DNSSEC || s.CheckWithin(snapshot.MaxLimit) != nil {
		return nil
	}
	v, found := viewOf(s), map[snapshot.Name][]snapshot.Record{}
	if last == nil || SealsOf(last) != (Seals{DNSSEC: true}) || last.CheckWithin(snapshot.MaxLimit) != nil || viewOf(last).chain != v.chain {
		last = snapshot.Empty()
	}
	var mu sync.Mutex
	note := func(n node) bool {
		spares := n.spares(v.chain)
		if spares == nil {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if found[n.name] != nil {
			return false
		}
		found[n.name] = spares
		return true
	}
	snapshot.CheckDifferences(last, s, func(d snapshot.Difference) error {
		note(v.node(d.Name, d.New))
		// The chain may come to pass by names that do not change. The old chain leads through them, from a link that must change.
		for links := nsec.links(d.Old, v.apex); len(links) > 0 && note(v.lookup(links[0].next)); {
			links = nsec.links(last.Lookup(links[0].next), v.apex)
		}
		return nil
	})
	return found
}

// CheckSpares returns an error if v has spare records that [WithoutSpares] would drop, at a name that has none in old.
// None could be dropped from a zone that is unsigned or has a digest, so a change that ends that answers for all.
func (v *Verified) CheckSpares(old *snapshot.Snapshot) error {
	if v.tables[spareOwners] == nil || SealsOf(v.snapshot).ZONEMD {
		return nil
	}
	before := viewOf(old)
	for n := range v.spareNodes {
		if SealsOf(old) != (Seals{DNSSEC: true}) || before.apex != v.apex || before.lookup(n.name).spares(before.chain) == nil {
			return fmt.Errorf("%v has an NSEC or NSEC3 record that is not in the zone's chain, and DNS servers would deny names by it: leave it out, as halden submit --zone does", n.name)
		}
	}
	return nil
}

func (v *Verified) spareNodes(yield func(node) bool) {
	v.tables[spareOwners].from("")(func(key string, _ int) bool { return yield(v.lookup(nameAt(key))) })
}

// checkDigestedSpares is for a zone with a ZONEMD record. Its NSEC records must be a whole chain, or none. But a registrant can
// have Knot leave one below a delegation, and must not stop the zone by that. It has no signature, so it can deny nothing falsely.
func (v *Verified) checkDigestedSpares() (err error) {
	other := v.view
	for n := range v.spareNodes {
		switch spares := n.spares(v.chain); {
		case !has(spares, dns.TypeNSEC):
		case !n.hidden:
			other.chain = nsec
		case slices.ContainsFunc(spares, func(r snapshot.Record) bool { return r.Covers() == dns.TypeNSEC }):
			return fmt.Errorf("%v has a signed NSEC record, though a delegation or a DNAME record hides it", n.name)
		}
	}
	if other.chain != v.chain {
		_, err = v.stepTo(other, true)
	}
	return err
}
