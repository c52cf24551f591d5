package zone

import (
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// maxFailures bounds the checks that may fail for one RRset, as validators have
// since KeyTrap (CVE-2023-50387). A true signature fails under another key of the same tag.
const maxFailures = 8

func nodesOf(s *snapshot.Snapshot, apex snapshot.Name) (all []node) {
	hides := map[snapshot.Name]bool{}
	for name, records := range s.All() {
		n := node{name, records, name != apex && has(records, dns.TypeNS), !name.Within(apex)}
		if all = append(all, n); n.hides() {
			hides[name] = true
		}
	}
	for i, n := range all {
		for name := n.name; !all[i].hidden && name != apex; {
			name = name.Parent()
			all[i].hidden = hides[name]
		}
	}
	return all
}

// verifyDNSSEC checks that a validating resolver could verify every answer from s.
func verifyDNSSEC(s, verified *snapshot.Snapshot, apex snapshot.Name) error {
	keys, names := keysOf(s, apex), nodesOf(s, apex)
	var passed map[snapshot.Name][]snapshot.Record
	if verified != nil && SealsOf(verified).DNSSEC {
		passed = stillVerified(verified, apex, keys)
	}
	for _, a := range names {
		if slices.EqualFunc(a.records, passed[a.name], snapshot.Record.Equal) {
			continue
		}
		for _, rrtype := range a.signed() {
			if err := verifyRRset(a.name, a.records, rrtype, keys); err != nil {
				return err
			}
		}
	}
	if err := verifyEntry(s, verified, apex); err != nil {
		return err
	}
	return verifyDenials(s, names, apex)
}

// stillVerified returns the names of a zone that has passed which would also pass under keys.
// A key that was added takes nothing from the signatures of the others, but its own have never been checked.
func stillVerified(verified *snapshot.Snapshot, apex snapshot.Name, keys []key) map[snapshot.Name][]snapshot.Record {
	old, passed := keysOf(verified, apex), map[snapshot.Name][]snapshot.Record{}
	if slices.ContainsFunc(old, func(k key) bool { return !k.in(keys) }) {
		return nil
	}
	added := slices.DeleteFunc(slices.Clone(keys), func(k key) bool { return k.in(old) })
	byAdded := func(r snapshot.Record) bool {
		return r.Type == dns.TypeRRSIG && slices.ContainsFunc(added, func(k key) bool { return k.isNamedBy(r.Data) })
	}
	for _, a := range nodesOf(verified, apex) {
		if !a.hidden && !slices.ContainsFunc(a.records, byAdded) {
			passed[a.name] = a.records
		}
	}
	return passed
}

// verifyRRset asks for a true signature by one of the keys, and for no false one: BIND gives up at the first of those.
func verifyRRset(name snapshot.Name, records []snapshot.Record, rrtype uint16, keys []key) error {
	switch good, bad := countSignatures(name, records, rrtype, keys); {
	case bad > 0 && good > 0:
		return fmt.Errorf("a signature of the %v records of %v does not verify, though another does: remove it", dns.Type(rrtype), name)
	case bad > 0:
		return fmt.Errorf("the signature of the %v records of %v does not verify", dns.Type(rrtype), name)
	case good == 0:
		return fmt.Errorf("the %v records of %v have no signature by a key of the zone", dns.Type(rrtype), name)
	}
	return nil
}

// countSignatures judges those signatures of an RRset that name one of the keys. For keys that cannot be checked, see [keysOf].
// A true signature by a revoked key is neither good nor bad: it shows only the revocation (RFC 5011).
func countSignatures(name snapshot.Name, records []snapshot.Record, rrtype uint16, keys []key) (good, bad int) {
	failures := 0
	for _, r := range records {
		named, verifies, revoked := false, false, false
		for _, k := range keys {
			if verifies || r.Covers() != rrtype || !k.isNamedBy(r.Data) {
				continue
			}
			named, revoked = true, k.Flags&dns.REVOKE != 0
			verifies = !k.checkable() || failures < maxFailures && rrsig(r.Data).isTrue(k, name, records)
			if !verifies {
				failures++
			}
		}
		if verifies && !revoked {
			good++
		} else if named && !verifies {
			bad++
		}
	}
	return good, bad
}
