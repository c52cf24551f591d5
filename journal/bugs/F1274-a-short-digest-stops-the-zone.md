# F1274: a registrant's record that BIND refuses stopped the zone

**How it showed.** A primary sent a DS record whose digest is too short for its type. The gate refused the version, and every later one until the record was removed, so no other name changed meanwhile.

**Cause.** No witness signs such a record, and BIND would refuse the whole zone. To drop it breaks the signature of its RRset, and the chain that lists its type.

**Fix.** The record is [set aside](../setting-a-record-aside.md) under a private type, and the checks give it its own type back. Only its name fails to validate.

**A limit.** That cannot be done in a zone with ZONEMD, which is L16 of [the threat model](../../docs/threat-model.md#what-is-not-promised). As it stands, BIND refuses that zone. With any record changed, or without its digest, Unbound drops it.

**Tests.** `TestARegistrantsUnfitRecordCostsOnlyItsName`, `TestOnlyWhatTheSignerSignedAndNoWitnessWouldIsSetAside` and `TestBugARegistrantsShortDigestStopsTheZone`. `TestBugAShortDigestStopsAZoneWithZONEMD` shows the limit, and is marked.
