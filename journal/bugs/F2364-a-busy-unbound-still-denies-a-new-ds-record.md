# F2364: a busy Unbound still denied a new DS record

**Found by** a model testing the fixes to the clients.

**How it showed.** With a few questions a second about other absent names, a DS record that was published 11 s before got NXDOMAIN.

**Cause.** [F2053](F2053-a-ds-record-denied-from-the-cache.md) gave the SOA record of a denial a TTL of 0. But such a record stays until the second ends, and each denial renews it.

**Fix.** Unbound's file also has `neg-cache-size: 0`. The denial that brings the SOA record then pushes out all earlier ones.

**Cost.** The setting holds for all zones, so Unbound may ask once more for the DS record of an unsigned delegation.

**What was left.** An operator's `cache-min-ttl` kept the last denial in use for that long, so a new DS record of a name that nobody has asked for is denied. Two fixes were built.

| fix | outcome |
| --- | --- |
| Denials without an SOA record | Unbound 1.17.1 gives SERVFAIL for each absent name |
| `cache-min-ttl: 0` in Unbound's file | The test passes, if that file is read last. But it would silently undo the operator's setting for all zones, and that setting asks for old answers |

**Second fix.** The second of those was taken after all, since a wrong answer is worse than an undone setting, and Knot Resolver's file already did the same.

- For a light zone or an island, `setup` writes `cache-min-ttl: 0` into `zz-halden.conf`, which Unbound reads late. The guide says so.
- A light resolver's `/readyz` asks the DNS server for a denial, and fails if its NSEC or NSEC3 record has a TTL over a second. That finds a setting which comes later still, and those of the other three resolvers.
- An NSEC record that is itself the answer now has a TTL of 0 too. Otherwise one question could have put it into the cache.

**Tests.** `TestAnUnboundWithALeastTTLDeniesNoDSRecordFromAnotherNamesDenial`, `TestALightResolverIsNotReadyWhileDenialsAreKept` and `TestNoCachedDenialHidesANameOfALightResolver`.
