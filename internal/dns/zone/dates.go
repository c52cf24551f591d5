package zone

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// A period is the time in which one signature is the earliest of an RRset's that have not expired. All are Unix seconds.
type period struct{ inception, from, until uint32 }

// periods returns those of an RRset, in order. Signatures that no validator can use count for nothing.
func (v view) periods(n node, rrtype uint16) (periods []period) {
	byInception := func(a, b rrsig) int { return cmp.Compare(a.inception(), b.inception()) }
	from, keys := int64(0), v.keys
	if rrtype == dns.TypeDNSKEY && n.name == v.apex {
		keys = v.anchors()
	}
	for _, s := range slices.SortedStableFunc(signaturesOf(n.records, rrtype), byInception) {
		if int64(s.expiry()) >= from && s.isByOneOf(keys) {
			periods, from = append(periods, period{s.inception(), uint32(from), s.expiry()}), int64(s.expiry())+1
		}
	}
	return periods
}

func timesKey(times ...uint32) string {
	key := make([]byte, 0, 12)
	for _, t := range times {
		key = be.AppendUint32(key, t)
	}
	return string(key)
}

// timeIn returns the time at that index of a [timesKey].
func timeIn(key string, i int) time.Time {
	return time.Unix(int64(be.Uint32([]byte(key[4*i:]))), 0).UTC()
}

// lastsUntil returns when the strictest validator first refuses an RRset that has some periods. BIND gives up at an expired
// signature even if another is current, unless they are of the zone's keys.
func (v view) lastsUntil(n node, rrtype uint16, periods []period) uint32 {
	until := periods[len(periods)-1].until
	if rrtype == dns.TypeDNSKEY {
		return until
	}
	for s := range signaturesOf(n.records, rrtype) {
		if s.isByOneOf(v.keys) {
			until = min(until, s.expiry())
		}
	}
	return until
}

func (s rrsig) isByOneOf(keys []key) bool {
	return slices.ContainsFunc(keys, func(k key) bool { return k.id == s.keyID() && !k.revoked() })
}

// Expiry returns when a validator first refuses an RRset for its signatures' dates, or the zero time if the zone is not signed.
func (v *Verified) Expiry() time.Time { return Sooner(v.Lapse(), v.earliestIn(earlyEnds)) }

// Lapse is [Verified.Expiry] for the most lenient validator: when the first RRset loses its last signature.
func (v *Verified) Lapse() time.Time { return v.earliestIn(expiries) }

func (v *Verified) earliestIn(times table) time.Time {
	if v.tables[times] == nil {
		return time.Time{}
	}
	return timeIn(v.tables[times].first, 0)
}

// Inception returns when the last RRset gets its first valid signature, of those that have
// not expired by now. If that is not after now, it returns the zero time.
func (v *Verified) Inception(now time.Time) (last time.Time) {
	now = time.Unix(max(now.Unix(), 0), 0)
	for key := range v.tables[inceptions].from(timesKey(uint32(min(now.Unix()+1, math.MaxUint32)))) {
		if !now.Before(timeIn(key, 1)) && !now.After(timeIn(key, 2)) {
			last = timeIn(key, 0)
		}
	}
	return last
}

// Expiry is [Verified.Expiry] for a zone that need not verify. It reads all of a signed zone.
func Expiry(s *snapshot.Snapshot) (first time.Time) {
	if !SealsOf(s).DNSSEC || errors.Is(s.CheckWithin(snapshot.MaxLimit), snapshot.ErrMalformed) {
		return first
	}
	v := viewOf(s)
	for name, records := range s.All() {
		n := v.node(name, records)
		for _, rrtype := range n.signed() {
			if periods := v.periods(n, rrtype); periods != nil {
				first = Sooner(first, time.Unix(int64(v.lastsUntil(n, rrtype, periods)), 0).UTC())
			}
		}
	}
	return first
}

// ExpiryOf is [Verified.Lapse] for some records of one name. They do not show which key is the key-signing key, so each signer of the keys counts.
func ExpiryOf(records []snapshot.Record) (first time.Time) {
	type need struct {
		rrtype uint16
		signer keyID
	}
	last := map[need]int64{}
	for _, r := range records {
		if r.Type == dns.TypeRRSIG && r.Check() == nil {
			n := need{rrtype: r.Covers()}
			if n.rrtype == dns.TypeDNSKEY {
				n.signer = rrsig(r.Data).keyID()
			}
			last[n] = max(last[n], int64(rrsig(r.Data).expiry()))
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

// FirstExpiryOf is [Expiry] for some records of one name. They do not show the zone's keys, so every signature counts.
func FirstExpiryOf(records []snapshot.Record) time.Time {
	first := ExpiryOf(records)
	for _, r := range records {
		if r.Type == dns.TypeRRSIG && !isMalformed(r) && r.Covers() != dns.TypeDNSKEY {
			first = Sooner(first, time.Unix(int64(rrsig(r.Data).expiry()), 0).UTC())
		}
	}
	return first
}

// DatesAt reports whether all signatures among some records are in date at a time, and returns when one next begins or has ended, or the zero time.
func DatesAt(records []snapshot.Record, at time.Time) (allCurrent bool, next time.Time) {
	now := uint32(at.Unix())
	allCurrent = true
	for _, r := range records {
		if r.Type != dns.TypeRRSIG || isMalformed(r) {
			continue
		}
		s := rrsig(r.Data)
		allCurrent = allCurrent && !Newer(s.inception(), now) && !Newer(now, s.expiry())
		for _, t := range []uint32{s.inception(), s.expiry() + 1} {
			if Newer(t, now) {
				next = Sooner(next, time.Unix(at.Unix()+int64(t-now), 0))
			}
		}
	}
	return allCurrent, next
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

// EntryExpiry returns when the first key-signing key loses its last signature of the DNSKEY records of s, or the zero time.
// The zone may outlast that, but not for validators whose trust anchor is that key.
func EntryExpiry(s *snapshot.Snapshot) time.Time {
	apex := FindApex(s)
	keys := entryKeys(s, apex)
	return ExpiryOf(slices.DeleteFunc(slices.Clone(s.Lookup(apex)), func(r snapshot.Record) bool {
		return r.Covers() != dns.TypeDNSKEY || r.Check() != nil || !slices.ContainsFunc(keys, func(k key) bool { return k.id == rrsig(r.Data).keyID() })
	}))
}
