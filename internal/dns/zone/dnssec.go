package zone

import (
	"fmt"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// maxFailures bounds the checks that may fail for one RRset, as validators have
// since KeyTrap (CVE-2023-50387). A true signature fails under another key of the same tag.
const maxFailures = 8

// An authoritative is a name that is not below a delegation.
type authoritative struct {
	name    snapshot.Name
	records []snapshot.Record
	cut     bool // it is a delegation
}

// types lists the types for which the zone answers at a, less those of the proofs themselves.
func (a authoritative) types() (types []uint16) {
	for _, r := range a.records {
		if r.Type != dns.TypeRRSIG && r.Type != dns.TypeNSEC && (!a.cut || r.Type == dns.TypeNS || r.Type == dns.TypeDS) {
			types = append(types, r.Type)
		}
	}
	return slices.Compact(types)
}

// authoritatives leaves out glue, and whatever else a delegation or a DNAME record hides.
func authoritatives(s *snapshot.Snapshot, apex snapshot.Name) (all []authoritative) {
	hides := map[snapshot.Name]bool{}
	for name, records := range s.All() {
		a := authoritative{name, records, name != apex && has(records, dns.TypeNS)}
		if all = append(all, a); a.cut || has(records, dns.TypeDNAME) {
			hides[name] = true
		}
	}
	return slices.DeleteFunc(all, func(a authoritative) bool {
		for name := a.name; len(name) > len(apex) && !has(a.records, dns.TypeNSEC3); {
			if name = name.Parent(); hides[name] {
				return true
			}
		}
		return false
	})
}

// verifyDNSSEC checks that a validating resolver could verify every answer from s.
func verifyDNSSEC(s, verified *snapshot.Snapshot, apex snapshot.Name) error {
	keys, names := keysOf(s, apex), authoritatives(s, apex)
	var passed map[snapshot.Name][]snapshot.Record
	if verified != nil && SealsOf(verified).DNSSEC {
		passed = stillVerified(verified, apex, keys)
	}
	for _, a := range names {
		if slices.EqualFunc(a.records, passed[a.name], snapshot.Record.Equal) {
			continue
		}
		for _, rrtype := range append(a.types(), dns.TypeNSEC) {
			if has(a.records, rrtype) && !(a.cut && rrtype == dns.TypeNS) {
				if err := verifyRRset(a.name, a.records, rrtype, keys); err != nil {
					return err
				}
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
	byAdded := func(s *dns.RRSIG) bool { return slices.ContainsFunc(added, func(k key) bool { return k.isNamedBy(s) }) }
	for _, a := range authoritatives(verified, apex) {
		if len(added) == 0 || !slices.ContainsFunc(decode[*dns.RRSIG](a.name, a.records, dns.TypeRRSIG), byAdded) {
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
	rrset, failures := decode[dns.RR](name, records, rrtype), 0
	for _, signature := range decode[*dns.RRSIG](name, records, dns.TypeRRSIG) {
		named, verifies, revoked := false, false, false
		for _, k := range keys {
			if verifies || signature.TypeCovered != rrtype || !k.isNamedBy(signature) {
				continue
			}
			named, revoked = true, k.Flags&dns.REVOKE != 0
			verifies = !k.checkable() || failures < maxFailures && isMadeFor(signature, name) && verifySignature(signature, k.DNSKEY, name, records, rrset) == nil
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

// isMadeFor reports whether a signature counts the labels of its owner, less the star of a wildcard. With
// fewer it is a wildcard's, which verifies at any name below, and a validator then wants proof that the name is absent.
func isMadeFor(s *dns.RRSIG, name snapshot.Name) bool {
	count := len(labels(nil, name))
	if strings.HasPrefix(string(name), "\x01*") {
		count--
	}
	return int(s.Labels) == count
}
