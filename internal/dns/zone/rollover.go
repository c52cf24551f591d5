package zone

import (
	"cmp"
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

// only returns the part of the ring that has the names of those keys.
func (ring keyring) only(keys []key) keyring {
	part := keyring{}
	for _, k := range keys {
		part[k.id] = ring[k.id]
	}
	return part
}

// datesAt returns when a signature begins and ends. Validators read a date over 68 years ahead as one in the past (RFC 4034, section 3.1.5).
func (s rrsig) datesAt(now time.Time) (inception, expiry time.Time) {
	left := int32(s.expiry() - uint32(now.Unix()))
	return time.Unix(int64(s.inception()), 0).UTC(), time.Unix(now.Unix()+int64(left), 0).UTC()
}

// isCurrent allows nothing for a signer's clock that is ahead, since neither BIND nor Knot Resolver does.
func (s rrsig) isCurrent(now time.Time) bool {
	inception, expiry := s.datesAt(now)
	return !now.Before(inception) && !now.After(expiry)
}

// A signing is what the zone's keys have done for one RRset.
type signing struct {
	by    []keyID   // the keys whose signatures are valid now
	until time.Time // when the last signature expires, or zero if there is none
}

func (ring keyring) signing(records []snapshot.Record, rrtype uint16, now time.Time) (s signing) {
	for signature := range signaturesOf(records, rrtype) {
		if ring[signature.keyID()] == nil {
			continue
		}
		_, expiry := signature.datesAt(now)
		if expiry.After(s.until) {
			s.until = expiry
		}
		if signature.isCurrent(now) {
			s.by = append(s.by, signature.keyID())
		}
	}
	return s
}

// lapsesAfter reports whether s has expired, and not merely because time has passed since was.
func (s signing) lapsesAfter(was signing, now time.Time) bool {
	return !s.until.IsZero() && s.until.Before(now) && (was.until.IsZero() || s.until.Before(was.until))
}

// keeps reports whether all the keys that did was have done s too, so that whoever could validate the one can validate the other.
func (s signing) keeps(was signing) bool {
	return was.by != nil && !slices.ContainsFunc(was.by, func(name keyID) bool { return !slices.Contains(s.by, name) })
}

// A succession is one version of a zone taking the place of another.
type succession struct {
	old, next keyring // the keys whose signatures a validator can use
	inBoth    func(keyID) bool
	recent    RecentKeys // as of the old version
	relied    signing    // of the old SOA record: resolvers that lack those keys fail already
	now       time.Time
}

// missedStep is the way out for a signer that did no wrong. Forcing its newest version would fail validators just the same.
const missedStep = "; if the log has missed that step, first send the signer's version from that time"

// fault says why resolvers would fail to validate one of a name's RRsets, or returns "".
func (s succession) fault(d snapshot.Difference, rrtype uint16) string {
	switch was, is := s.old.signing(d.Old, rrtype, s.now), s.next.signing(d.New, rrtype, s.now); {
	case is.lapsesAfter(was, s.now):
		return fmt.Sprintf("would have only signatures that expired by %s: check the signer's clock, and that this is its newest zone", is.until.Format(time.RFC3339))
	case is.by == nil || rrtype == dns.TypeCDS || rrtype == dns.TypeCDNSKEY: // those two are for the parent
	case !slices.ContainsFunc(is.by, s.inBoth) && len(s.old) > 0:
		return fmt.Sprintf("would be signed only by the new key %d, which resolvers have not cached: publish a key a DNSKEY TTL before it signs alone"+missedStep, is.by[0].tag())
	case !is.keeps(was) && !is.keeps(s.relied) && s.recent.cachedBy(s.old, is.by).After(s.now):
		return fmt.Sprintf("would be signed only by the key %d, which some resolvers lack until %s: wait, or sign with the old key too", is.by[0].tag(), s.recent.cachedBy(s.old, is.by).UTC().Format(time.RFC3339))
	case was.by != nil && !slices.ContainsFunc(was.by, s.inBoth):
		return fmt.Sprintf("are in caches with a signature only by the key %d, which would be gone: keep a key for the zone's longest TTL after it has signed alone"+missedStep, was.by[0].tag())
	case rrtype != dns.TypeDNSKEY && s.addsUntimely(d, rrtype):
		return "would have a signature that has expired or is not valid yet, at which BIND gives up though another is current: remove it"
	}
	return ""
}

// addsUntimely reports whether an RRset gains a signature by one of the zone's keys that is not current.
func (s succession) addsUntimely(d snapshot.Difference, rrtype uint16) bool {
	for signature := range signaturesOf(d.New, rrtype) {
		if s.next[signature.keyID()] == nil || signature.isCurrent(s.now) {
			continue
		}
		if !hasSignature(d.Old, signature) {
			return true
		}
	}
	return false
}

// checkEntry holds the DNSKEY records to the same rules, by the keys that a trust anchor may name.
// The parent may name any one of those, so none may bring a signature that has expired.
func (s succession) checkEntry(before, after view) error {
	d := snapshot.Difference{Old: before.snapshot.Lookup(after.apex), New: after.snapshot.Lookup(after.apex)}
	entry := slices.Concat(before.anchors(), after.anchors()) // a zone may gain its first key with the flag
	for i, k := range entry {
		was, is := s.old.only(entry[i:i+1]).signing(d.Old, dns.TypeDNSKEY, s.now), s.next.only(entry[i:i+1]).signing(d.New, dns.TypeDNSKEY, s.now)
		if is.lapsesAfter(was, s.now) {
			return fmt.Errorf("the signature of the DNSKEY records by the key %d expired at %s: have that key sign them again", k.id.tag(), is.until.Format(time.RFC3339))
		}
	}
	// A key that is revoked has another name, but stays and still signs (RFC 5011).
	had, has := s.old, allKeys(after.snapshot, after.apex)
	s.inBoth = func(name keyID) bool {
		return slices.ContainsFunc(has, func(k key) bool { return slices.Contains(had[name], k.PublicKey) })
	}
	s.old, s.next, s.relied = had.only(before.anchors()), s.next.only(entry), signing{}
	if fault := s.fault(d, dns.TypeDNSKEY); fault != "" {
		return fmt.Errorf("the DNSKEY records of %v %s", after.apex, fault)
	}
	return nil
}

// CheckSuccession returns an error if validating resolvers that use old would fail when next takes its place: its
// signatures have expired or are flawed, or a step of a key rollover is left out (RFC 6781, section 4.1). Both must be well-formed.
// If old is signed and its SOA record has no current signature, resolvers cannot do worse, and anything may follow.
func CheckSuccession(old, next *snapshot.Snapshot, recent RecentKeys, now time.Time) error {
	return BeginSuccession(snapshot.NewPass(old, next), recent, now)()
}

// BeginSuccession is [CheckSuccession] in a pass.
func BeginSuccession(pass *snapshot.Pass, recent RecentKeys, now time.Time) func() error {
	old, next := pass.Old, pass.New
	s := succession{next: keyringOf(next), recent: recent.With(old, now), now: now}
	before, after := view{snapshot: old}, viewOf(next)
	if SealsOf(old).DNSSEC {
		before, s.old = viewOf(old), keyringOf(old)
		if s.relied = s.old.signing(old.Lookup(before.apex), dns.TypeSOA, now); s.relied.by == nil {
			return func() error { return nil }
		}
	}
	s.inBoth = s.old.shared(s.next)
	wait := pass.Check(func(d snapshot.Difference) error {
		for i, r := range d.New {
			if i > 0 && r.Type == d.New[i-1].Type || r.Type == dns.TypeDNSKEY && d.Name == after.apex {
				continue
			}
			// Signers leave old signatures on what is hidden.
			if fault := s.fault(d, r.Type); fault != "" && slices.Contains(after.node(d.Name, d.New).signed(), r.Type) {
				return fmt.Errorf("the %v records of %v %s", dns.Type(r.Type), d.Name, fault)
			}
		}
		return after.checkNewSignatures(d, now)
	})
	return func() error { return cmp.Or(wait(), s.checkEntry(before, after)) }
}

// HasLapsed reports whether a zone is signed, and its SOA record has no current signature.
func HasLapsed(s *snapshot.Snapshot, now time.Time) bool {
	return SealsOf(s).DNSSEC && keyringOf(s).signing(s.Lookup(FindApex(s)), dns.TypeSOA, now).by == nil
}

// IsOldRoot reports whether s is a root zone that has lapsed. Such zones are public, and may be replayed.
func IsOldRoot(s *snapshot.Snapshot, now time.Time) bool {
	return len(FindApex(s)) == 1 && HasLapsed(s, now)
}
