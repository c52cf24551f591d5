package zone

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// An RRset has one TTL (RFC 2181, section 5.2). DNS servers that are sent two pick one, and so serve what nobody cosigned.

// CheckTTLs returns an error if one of the records that were added to a name is in an RRset with two TTLs.
func CheckTTLs(d snapshot.Difference) error {
	records, added := d.New, addedIn(d)
	for i := 1; i < len(records); i++ {
		r, before := records[i], records[i-1]
		sameSet := func(other snapshot.Record) bool { return other.Type == r.Type && other.Covers() == r.Covers() }
		if r.TTL != before.TTL && sameSet(before) && slices.ContainsFunc(added, sameSet) {
			return fmt.Errorf("the %v records of %v would have the TTLs %d and %d, and can have only one", dns.Type(r.Type), d.Name, before.TTL, r.TTL)
		}
	}
	return nil
}

// OpenTTL stands in the records of an edit that [LeavesTTLOpen].
const OpenTTL = defaultTTL

// LeavesTTLOpen reports whether e is an add without a TTL of its own: it selects no type, and its records have the default.
func LeavesTTLOpen(e snapshot.Edit) bool {
	return e.Op == snapshot.Add && e.Type == 0 && !slices.ContainsFunc(e.Records, func(r snapshot.Record) bool { return r.TTL != OpenTTL })
}

// SettleTTLs gives the records of each edit that [LeavesTTLOpen] the TTL of their RRset: the last that
// another of the edits gives it, or else the one that it has in s. It reports whether that has altered any.
func SettleTTLs(s *snapshot.Snapshot, edits []snapshot.Edit) (altered bool) {
	ttls, read := map[rrset]uint32{}, map[snapshot.Name]bool{}
	note := func(name snapshot.Name, records []snapshot.Record) {
		for _, r := range records {
			ttls[rrset{name, r.Type, r.Covers()}] = r.TTL
		}
	}
	var open []snapshot.Edit
	for _, e := range edits {
		if !LeavesTTLOpen(e) {
			continue
		}
		if open = append(open, e); !read[e.Name] {
			read[e.Name] = true
			note(e.Name, s.Lookup(e.Name))
		}
	}
	for _, e := range edits {
		if read[e.Name] && e.Op != snapshot.Remove && !LeavesTTLOpen(e) {
			note(e.Name, e.Records)
		}
	}
	for _, e := range open {
		for i, r := range e.Records {
			if ttl, found := ttls[rrset{e.Name, r.Type, r.Covers()}]; found && ttl != r.TTL {
				e.Records[i].TTL, altered = ttl, true
			}
		}
	}
	return altered
}
