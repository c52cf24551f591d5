package zone

import (
	"cmp"
	"errors"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A registrant can have a signer send two records that no witness would sign: a DS record whose digest has the wrong length, which BIND
// refuses too, and a CNAME record at a label that is an NSEC3 hash. Such a record is set aside: it is published with a private type.
// DNS servers ignore it, so validators fail for that one name. The checks here give it its own type back, so they lose nothing.

// asideBy is added to the type of a record that is set aside. The sum is in the private range of RFC 6895.
const asideBy = 0xff00

// Publishable returns a signer's zone as it is published: [WithoutSpares], and with those records set aside.
// last is nil, or an earlier result whose chain was whole: the cost then follows their difference.
func Publishable(s, last *snapshot.Snapshot) (_ *snapshot.Snapshot, err error) {
	if errors.Is(s.CheckWithin(snapshot.MaxLimit), snapshot.ErrMalformed) {
		if s, err = setAside(s, last); err != nil {
			return nil, err
		}
	}
	if s, err = withoutShadowed(s); err != nil {
		return nil, err
	}
	return WithoutSpares(s, last)
}

func setAside(s, last *snapshot.Snapshot) (*snapshot.Snapshot, error) {
	if last == nil || last.CheckWithin(snapshot.MaxLimit) != nil {
		last = snapshot.Empty()
	}
	var edits []snapshot.Edit
	apex := FindApex(s)
	for d := range snapshot.Differences(last, s) {
		for _, r := range d.New {
			if mayBeSetAside(d.Name, r, apex) && (r.Type == dns.TypeDS || has(d.New, dns.TypeNSEC3)) {
				edits = append(edits,
					snapshot.Edit{Op: snapshot.Remove, Name: d.Name, Records: []snapshot.Record{r}},
					snapshot.Edit{Op: snapshot.Add, Name: d.Name, Records: []snapshot.Record{{Type: r.Type + asideBy, TTL: r.TTL, Data: r.Data}}})
			}
		}
	}
	if edits == nil {
		return s, nil
	}
	return Apply(s, edits)
}

// mayBeSetAside does not ask for the NSEC3 record beside a CNAME record, for that may have been dropped as spare.
func mayBeSetAside(name snapshot.Name, r snapshot.Record, apex snapshot.Name) bool {
	switch r.Type {
	case dns.TypeDS:
		return r.Check() != nil
	case dns.TypeCNAME:
		_, isHash := hashIn(name, apex)
		return isHash && r.Check() == nil
	}
	return false
}

// SetAside returns the record that r stands for in the zone at apex, if r has been set aside.
func SetAside(name snapshot.Name, r snapshot.Record, apex snapshot.Name) (_ snapshot.Record, ok bool) {
	own := snapshot.Record{Type: r.Type - asideBy, TTL: r.TTL, Data: r.Data}
	return own, r.Type >= asideBy && mayBeSetAside(name, own, apex)
}

// withOwnTypes gives each record that looks set aside its own type back, if that is wanted.
func withOwnTypes(name snapshot.Name, records []snapshot.Record, apex snapshot.Name, wanted func(rrtype uint16) bool) []snapshot.Record {
	if len(records) == 0 || records[len(records)-1].Type < asideBy {
		return records
	}
	records = slices.Clone(records)
	for i, r := range records {
		if own, ok := SetAside(name, r, apex); ok && wanted(own.Type) {
			records[i] = own
		}
	}
	slices.SortStableFunc(records, func(a, b snapshot.Record) int { return cmp.Compare(a.Type, b.Type) })
	return records
}

// asSigned returns a name's records as its signer had them. A signer may have records of the private types too,
// so one counts as set aside only if the name has a signature of its own type, and that is not true without it.
func (v view) asSigned(name snapshot.Name, records []snapshot.Record) []snapshot.Record {
	if len(records) == 0 || records[len(records)-1].Type < asideBy {
		return records
	}
	covers := func(rrtype uint16, test func(rrsig) bool) bool {
		return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == dns.TypeRRSIG && r.Covers() == rrtype && test(r.Data) })
	}
	always := func(rrsig) bool { return true }
	isTrue := func(s rrsig) bool {
		return slices.ContainsFunc(v.keys, func(k key) bool { return k.id == s.keyID() && s.isTrue(k, name, records) })
	}
	verdicts := map[uint16]bool{}
	return withOwnTypes(name, records, v.apex, func(rrtype uint16) bool {
		if _, known := verdicts[rrtype]; !known {
			// Only at a delegation has the private type no signature of its own.
			verdicts[rrtype] = covers(rrtype, always) && !covers(rrtype+asideBy, always) && !(has(records, dns.TypeNS) && covers(rrtype, isTrue))
		}
		return verdicts[rrtype]
	})
}

// TypeAsideDS is the type under which DS records are set aside.
const TypeAsideDS = dns.TypeDS + asideBy

// UnfitDS returns the DS records that have been set aside at a name. It returns none if a signature is true without them.
func (keys ApexKeys) UnfitDS(name snapshot.Name, records []snapshot.Record) []snapshot.Record {
	return slices.DeleteFunc(slices.Clone(keys.asSigned(name, records)), func(r snapshot.Record) bool { return r.Type != dns.TypeDS || r.Check() == nil })
}
