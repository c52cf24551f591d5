# F1042: beside ZONEMD, spare records spoil denials; some rare signed zones were refused

**Fixed** for resolvers: behind [the guard](../setting-the-guard-up.md) none has a copy, and Halden's own denials pass over spare records. For secondaries it is L16 of [the threat model](../../docs/threat-model.md#what-is-not-promised). What follows was so before the guard.

**With a ZONEMD record,** spare records ([F1041](F1041-spare-denial-records.md)) cannot be dropped, because Unbound checks the digest. Knot 3.2 leaves an NSEC record below a domain that is put on hold and released.
That used to stop the zone, takedowns too. It has no signature, so it can deny nothing falsely, and it is now published. Unbound then answers SERVFAIL in place of NXDOMAIN for the absent names between that domain and the next.
Spare NSEC3 records do the same until they are gone. `/readyz` then fails, and `setup` gives Unbound [a stub zone](F2052-unbound-answers-wrongly-from-its-copy.md), through which the denials are right. Part of an NSEC chain beside NSEC3 is still refused. [The guide](../../docs/zones.md#spare-records) has the way out.

**A label that is an NSEC3 hash** makes the digest of Knot 3.2.6 false. That [no longer stops the zone](F1274-a-short-digest-stops-the-zone.md).

**A CNAME record whose owner is an NSEC3 hash** stands beside that NSEC3 record. The form that every witness checks forbids that, and witnesses of all versions must agree on it. It is now [set aside](../setting-a-record-aside.md), so only that name fails.

**BIND** fails for those absent names too, while `/readyz` succeeds. To leave the records out of transfers was weighed: the copy would no longer be the cosigned zone, and an Unbound with an older file would drop all of it.

**Tests.** `TestAnswersAreRightForZonesThatACopyWouldSpoil` has a spare record. `TestAHoldAndAReleaseStopNoZone` and `TestEveryVersionThatKnotSignsAndDigestsPasses` show that the zone goes on.
`TestUnboundDropsAZoneThatLacksARecordOrItsDigest` shows why nothing can be left out, and `TestARegistrantsUnfitRecordCostsOnlyItsName` has the CNAME record.

**Open, and not shown in CI.** A secondary can still give false denials beside a spare record. No fix is known while the zone has a ZONEMD record, and the tests play only the guarded resolver.
