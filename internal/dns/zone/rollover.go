package zone

import (
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// This file is how one signed zone may follow another, each of which verifies. It reads only the names that differ.

// A keyring holds the public keys of one version of a zone. Two can have one name.
type keyring map[keyID][]string

func keyringOf(s *snapshot.Snapshot) keyring {
	ring, apex := keyring{}, FindApex(s)
	for _, r := range s.Lookup(apex) {
		rr, _ := RR(apex, r)
		if k, ok := rr.(*dns.DNSKEY); ok && k.Flags&dns.REVOKE == 0 {
			name := idOf(k.Algorithm, k.KeyTag())
			ring[name] = append(ring[name], k.PublicKey)
		}
	}
	return ring
}

// shared returns the test of whether a name is that of a key in both rings.
func (ring keyring) shared(other keyring) func(keyID) bool {
	return func(name keyID) bool {
		return slices.ContainsFunc(ring[name], func(key string) bool { return slices.Contains(other[name], key) })
	}
}

// RecentKeys holds, for public keys that were added lately, when all resolvers will have them. It is never modified.
type RecentKeys map[string]time.Time

// signersLead is how long before its publication a signer may have begun to count a key's age.
const signersLead = time.Minute

// After returns the recent keys once next has taken the place of old.
func (recent RecentKeys) After(old, next *snapshot.Snapshot, now time.Time) RecentKeys {
	after, had := RecentKeys{}, keyringOf(old)
	var ttl time.Duration
	for _, r := range old.Lookup(FindApex(old)) {
		if r.Type == dns.TypeDNSKEY {
			ttl = time.Duration(r.TTL) * time.Second
		}
	}
	for name, keys := range keyringOf(next) {
		for _, key := range keys {
			if after[key] = recent[key]; !slices.Contains(had[name], key) {
				after[key] = now.Add(ttl - signersLead)
			}
		}
	}
	return after
}

// cachedBy returns when all resolvers will have one of the ring's keys that have those names.
func (recent RecentKeys) cachedBy(ring keyring, names []keyID) time.Time {
	var times []time.Time
	for _, name := range names {
		for _, key := range ring[name] {
			times = append(times, recent[key])
		}
	}
	return slices.MinFunc(times, time.Time.Compare)
}

// A signing is what the zone's keys have done for one RRset.
type signing struct {
	by    []keyID   // the keys whose signatures have not expired
	until time.Time // when the last signature expires, or zero if there is none
}

func (ring keyring) signing(records []snapshot.Record, rrtype uint16, now time.Time) (s signing) {
	for _, r := range records {
		if r.Covers() != rrtype {
			continue
		}
		name, expiry := rrsig(r.Data).keyID(), time.Unix(int64(rrsig(r.Data).expiry()), 0).UTC()
		if ring[name] == nil {
			continue
		}
		if expiry.After(s.until) {
			s.until = expiry
		}
		if !expiry.Before(now) {
			s.by = append(s.by, name)
		}
	}
	return s
}

// missedStep is the way out for a signer that did no wrong. Forcing its newest version would fail validators just the same.
const missedStep = "; if the log has missed that step, first send the signer's version from that time"

// CheckSuccession returns an error if resolvers that validate old would fail when next takes its place: its
// signatures have expired, or a step of a key rollover is left out (RFC 6781, section 4.1.1). Both must be well-formed.
// If the SOA record of old has no current signature, resolvers cannot do worse, and anything may follow.
func CheckSuccession(old, next *snapshot.Snapshot, recent RecentKeys, now time.Time) error {
	apex := FindApex(old)
	oldKeys, newKeys := keyringOf(old), keyringOf(next)
	signers := oldKeys.signing(old.Lookup(apex), dns.TypeSOA, now).by
	if signers == nil {
		return nil
	} else if recent.cachedBy(oldKeys, signers).After(now) {
		recent = nil // the zone relies on them already, as when it is first signed
	}
	after, inBoth := viewOf(next), oldKeys.shared(newKeys)
	return snapshot.CheckDifferences(old, next, func(d snapshot.Difference) error {
		for i, r := range d.New {
			if i > 0 && r.Type == d.New[i-1].Type {
				continue
			}
			var fault string
			switch was, is := oldKeys.signing(d.Old, r.Type, now), newKeys.signing(d.New, r.Type, now); {
			case is.until.IsZero():
			case is.by == nil && (was.until.IsZero() || is.until.Before(was.until)):
				fault = fmt.Sprintf("would have only signatures that expired by %s: check the signer's clock, and that this is its newest zone", is.until.Format(time.RFC3339))
			case is.by == nil || r.Type == dns.TypeDNSKEY || r.Type == dns.TypeCDS || r.Type == dns.TypeCDNSKEY: // the last three go by [Vouches]
			case !slices.ContainsFunc(is.by, inBoth):
				fault = fmt.Sprintf("would be signed only by the new key %d, which resolvers have not cached: publish a key a DNSKEY TTL before it signs alone"+missedStep, is.by[0].tag())
			case recent.cachedBy(newKeys, is.by).After(now):
				fault = fmt.Sprintf("would be signed only by the key %d, which some resolvers lack until %s: wait, or sign with the old key too", is.by[0].tag(), recent.cachedBy(newKeys, is.by).UTC().Format(time.RFC3339))
			case was.by != nil && !slices.ContainsFunc(was.by, inBoth):
				fault = fmt.Sprintf("are in caches with a signature only by the key %d, which would be gone: keep a key for the zone's longest TTL after it has signed alone"+missedStep, was.by[0].tag())
			}
			if fault != "" && slices.Contains(after.node(d.Name, d.New).signed(), r.Type) { // signers leave old signatures on what is hidden
				return fmt.Errorf("the %v records of %v %s", dns.Type(r.Type), d.Name, fault)
			}
		}
		return nil
	})
}
