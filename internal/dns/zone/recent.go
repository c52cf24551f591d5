package zone

import (
	"maps"
	"slices"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// RecentKeys says which of a zone's keys the resolvers' caches may still lack. It is never modified.
// The zero value is for a zone that had no keys before, so no cache can have others.
type RecentKeys struct {
	Keys map[string]time.Time // for each public key, when all resolvers have it
	// Tags has the same for each algorithm and tag, since a public key with other flags is a new key to a resolver.
	// It is nil in what release 0.8.0 has saved. Each tag is then as old as its key.
	Tags  map[string]time.Time
	TTL   time.Duration // of the DNSKEY records
	Until time.Time     // earlier DNSKEY records, with a longer TTL, may be cached until then
}

// signersLead is how long before its publication a signer may have begun to count a key's age.
const signersLead = time.Minute

// With returns the recent keys once s is published. The later now is, the longer its new keys must wait.
func (recent RecentKeys) With(s *snapshot.Snapshot, now time.Time) RecentKeys {
	next := RecentKeys{map[string]time.Time{}, map[string]time.Time{}, keysTTL(s), recent.Until}
	flushed := slices.MaxFunc([]time.Time{recent.Until, now.Add(recent.TTL)}, time.Time.Compare)
	if next.TTL < recent.TTL {
		next.Until = flushed
	}
	cachedBy := func(times map[string]time.Time, name string) time.Time {
		if cached, known := times[name]; known {
			return cached
		}
		return flushed.Add(-signersLead).Truncate(time.Second) // as a refusal names it
	}
	for id, keys := range keyringOf(s) {
		for _, key := range keys {
			next.Keys[key] = cachedBy(recent.Keys, key)
		}
		next.Tags[id.String()] = cachedBy(recent.Tags, id.String())
		if recent.Tags == nil {
			next.Tags[id.String()] = next.Keys[keys[0]]
		}
	}
	return next
}

// AfterGap is [RecentKeys.With] for one who has not seen the versions before s. Those are taken to have had at least its TTL.
func (recent RecentKeys) AfterGap(s *snapshot.Snapshot, now time.Time) RecentKeys {
	recent.TTL = max(recent.TTL, keysTTL(s))
	return recent.With(s, now)
}

// CachedUntil is for one who hears that earlier DNSKEY records may be cached until then. If that is news, those may lack any key.
func (recent RecentKeys) CachedUntil(until time.Time) RecentKeys {
	flushed := until.Add(-signersLead)
	if !recent.Until.Before(flushed) {
		return recent
	}
	next := RecentKeys{maps.Clone(recent.Keys), recent.Tags, recent.TTL, until}
	for key, cached := range next.Keys {
		if cached.Before(flushed) {
			next.Keys[key] = flushed
		}
	}
	return next
}

// Equal reports whether both say the same, as far as recent says anything.
func (recent RecentKeys) Equal(other RecentKeys) bool {
	if recent.Tags != nil && !maps.EqualFunc(recent.Tags, other.Tags, time.Time.Equal) {
		return false
	}
	return recent.TTL == other.TTL && recent.Until.Equal(other.Until) && maps.EqualFunc(recent.Keys, other.Keys, time.Time.Equal)
}

func keysTTL(s *snapshot.Snapshot) (ttl time.Duration) {
	for _, r := range s.Lookup(FindApex(s)) {
		if r.Type == dns.TypeDNSKEY {
			ttl = max(ttl, time.Duration(r.TTL)*time.Second)
		}
	}
	return ttl
}

// cachedBy returns when all resolvers will have one of the ring's keys that have those names, or zero if it has none.
func (recent RecentKeys) cachedBy(ring keyring, names []keyID) (first time.Time) {
	for _, name := range names {
		for _, key := range ring[name] {
			cached := slices.MaxFunc([]time.Time{recent.Keys[key], recent.Tags[name.String()]}, time.Time.Compare)
			first = Sooner(first, cached)
		}
	}
	return first
}
