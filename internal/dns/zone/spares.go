package zone

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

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

// spareRecords yields the [node.spares] of every name that has any.
func (v *Verified) spareRecords(yield func(node, []snapshot.Record) bool) {
	for key := range v.tables[spareOwners].from("") {
		if n := v.lookup(nameAt(key)); !yield(n, n.spares(v.chain)) {
			return
		}
	}
}

// Served returns what DNS servers should be given: all but the NSEC and NSEC3 records that are not in the chain by
// which the zone denies names. No answer needs those, but Unbound would deny by them, and fail to validate that.
// A zone with a ZONEMD record can only be given whole. The cost follows what is left out.
func (v *Verified) Served() (*snapshot.Snapshot, error) {
	if v.tables[spareOwners] == nil || SealsOf(v.snapshot).ZONEMD {
		return v.snapshot, nil
	}
	var edits []snapshot.Edit
	for n, spares := range v.spareRecords {
		edits = append(edits, snapshot.Edit{Op: snapshot.Remove, Name: n.name, Records: spares})
	}
	return Apply(v.snapshot, edits)
}

// checkSpares is for a zone that is served whole. Its NSEC records must be a whole chain, or none.
func (v *Verified) checkSpares() (err error) {
	other := v.view
	for n, spares := range v.spareRecords {
		if has(spares, dns.TypeNSEC) {
			if other.chain = nsec; n.hidden {
				return fmt.Errorf("%v has an NSEC record, though a delegation or a DNAME record hides it", n.name)
			}
		}
	}
	if other.chain != v.chain {
		_, err = v.stepTo(other, true)
	}
	return err
}
