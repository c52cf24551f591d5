package zone

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// FindApex returns the owner of the SOA record, in constant time, or "" if s is no
// zone. Unlike [Apex], it does not check that all of s lies within that.
func FindApex(s *snapshot.Snapshot) (apex snapshot.Name) {
	for name := range s.All() {
		for ; ; name = name.Parent() {
			if has(s.Lookup(name), dns.TypeSOA) {
				apex = name
			}
			if len(name) == 1 {
				return apex
			}
		}
	}
	return ""
}

// Seals says by what a zone vouches for its own records.
type Seals struct {
	DNSSEC bool // the apex has keys and signatures
	ZONEMD bool
}

// Any reports whether the zone is signed in either way.
func (s Seals) Any() bool { return s.DNSSEC || s.ZONEMD }

// SealsOf returns the seals of a zone, in constant time.
func SealsOf(s *snapshot.Snapshot) Seals {
	records := s.Lookup(FindApex(s))
	return Seals{has(records, dns.TypeDNSKEY) && has(records, dns.TypeRRSIG), has(records, dns.TypeZONEMD)}
}

// Verify returns an error if s has a ZONEMD record that does not match it, or is signed
// and has a missing or false signature or a broken chain of NSEC or NSEC3 records. It
// ignores the dates of signatures: see [Inception] and [Expiry], and also [Uncheckable].
//
// verified is nil, or any snapshot that has passed; signatures that are the same in
// both are not checked again, and a key-signing key must go on signing. An unsigned zone passes in constant time.
func Verify(s, verified *snapshot.Snapshot) error {
	apex, seals := FindApex(s), SealsOf(s)
	if seals.Any() && s.Check() != nil {
		return s.Check()
	}
	if seals.DNSSEC {
		if err := verifyDNSSEC(s, verified, apex); err != nil {
			return err
		}
	}
	if seals.ZONEMD {
		return verifyDigest(s, apex)
	}
	return nil
}

// Expiry returns when the first RRset of a signed zone loses its last signature, or
// the zero time if the zone is not signed. It reads all of a signed zone.
func Expiry(s *snapshot.Snapshot) (first time.Time) {
	if !SealsOf(s).DNSSEC {
		return first
	}
	for _, records := range s.All() {
		first = Sooner(first, ExpiryOf(records))
	}
	return first
}

// ExpiryOf is [Expiry] for some records of one name.
func ExpiryOf(records []snapshot.Record) (first time.Time) {
	last := map[uint16]int64{}
	for _, r := range records {
		if r.Type == dns.TypeRRSIG && r.Check() == nil {
			last[r.Covers()] = max(last[r.Covers()], int64(be.Uint32(r.Data[8:])))
		}
	}
	seconds := int64(math.MaxInt64)
	for _, t := range last {
		seconds = min(seconds, t)
	}
	if len(last) == 0 {
		return first
	}
	return time.Unix(seconds, 0).UTC()
}

// Inception returns when the last RRset of a signed zone gets its first valid signature, of those that have
// not expired by now; or the zero time if the zone is not signed. It reads all of a signed zone.
func Inception(s *snapshot.Snapshot, now time.Time) time.Time {
	if !SealsOf(s).DNSSEC {
		return time.Time{}
	}
	var last uint32
	first := map[uint16]uint32{}
	for _, records := range s.All() {
		clear(first)
		for _, r := range records {
			if r.Type != dns.TypeRRSIG || r.Check() != nil || int64(be.Uint32(r.Data[8:])) < now.Unix() {
				continue
			}
			if earlier, found := first[r.Covers()]; !found || be.Uint32(r.Data[12:]) < earlier {
				first[r.Covers()] = be.Uint32(r.Data[12:])
			}
		}
		for _, t := range first {
			last = max(last, t)
		}
	}
	return time.Unix(int64(last), 0).UTC()
}

// ExpiresSoon is how long before its expiry a signature is worth a warning. It is the
// TTL of a delegation in the root zone, for which a cache may keep one.
const ExpiresSoon = 48 * time.Hour

// ExpiryWarning returns what to say of an expiry, or "" if it is far off.
func ExpiryWarning(expiry, now time.Time) string {
	if expiry.IsZero() || expiry.Sub(now) > ExpiresSoon {
		return ""
	}
	verb := "expire"
	if expiry.Before(now) {
		verb = "expired"
	}
	return fmt.Sprintf("some DNSSEC signatures %s at %s, and validating resolvers refuse those: sign the zone again", verb, expiry.Format(time.RFC3339))
}

// Sooner returns the earlier of two expiries, of which the zero time is never.
func Sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func has(records []snapshot.Record, rrtype uint16) bool {
	return slices.ContainsFunc(records, func(r snapshot.Record) bool { return r.Type == rrtype })
}

// decode returns those of a name's records that have one type, and can be parsed.
func decode[T dns.RR](name snapshot.Name, records []snapshot.Record, rrtype uint16) (all []T) {
	for _, r := range records {
		if r.Type != rrtype {
			continue
		}
		if rr, err := RR(name, r); err == nil {
			all = append(all, rr.(T))
		}
	}
	return all
}
