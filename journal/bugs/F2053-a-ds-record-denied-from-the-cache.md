# F2053: Unbound denied a DS record from another name's denial

**Found by** a model testing Halden against the programs that it relies on.

**How it showed.** After a question about `absent.tld.`, the newly published `fresh.tld. DS` got NXDOMAIN.

**Cause.** `aggressive-nsec: no` does not cover questions for DS.

**Fix.** Unbound makes such an answer only while it has the SOA record of a denial. A light resolver gives it that record with a TTL of 0. [The options](../what-unbound-may-cache.md).

**Cost.** In a signed zone, a repeated question about an absent name takes a request each second, as with Knot Resolver.

**Test.** `TestUnboundDeniesNoDSRecordFromAnotherNamesDenial`.

**Since [the guard](../setting-the-guard-up.md),** `TestNoCachedDenialUnderOptOutHidesANewDSRecord` plays this in place of `TestUnboundDeniesNoDSRecordFromAnotherNamesDenial`.
