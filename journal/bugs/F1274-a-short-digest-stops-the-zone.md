# F1274: a registrant's record that BIND refuses stopped the zone

**How it showed.** A primary sent a DS record whose digest is too short for its type. The gate refused the version, and every later one until the record was removed, so no other name changed meanwhile.

**Cause.** No witness signs such a record, and BIND would refuse the whole zone. To drop it breaks the signature of its RRset, and the chain that lists its type.

**Fix.** The record is [set aside](../setting-a-record-aside.md) under a private type, and the checks give it its own type back. Only its name fails to validate.

The check of a ZONEMD digest gives the type back too.

Under ZONEMD, any record at a label that is an NSEC3 hash stopped the zone as well. Of seven guesses at the digest of Knot 3.2.6, one matched: it leaves that name's own records out. Such a digest now counts if the signed chain has the name, or if it covers a name below it. Otherwise the records are dropped, and the digest is true. At first they were dropped above glue too, which was then unsigned data and stopped the zone: a model testing the DNS connectors found that.

**Open, and not shown in CI.** While such a record is published, other programs find the digest false. No fix is known.

**Cost.** `halden resolver` of 2b0540e1 holds the zone back, as the gate did. An Unbound that still has `zonemd-check: yes` behind a newer one drops the zone, so the upgrade must renew its file, as for [F2055](F2055-unbound-dropped-a-sound-copy.md).

**Tests.** `TestARegistrantsUnfitRecordCostsOnlyItsName`, `TestOnlyWhatTheSignerSignedAndNoWitnessWouldIsSetAside`, `TestBugARegistrantsShortDigestStopsTheZone`, `TestAShortDigestStopsNoZoneWithZONEMD` and `TestALabelThatIsAHashStopsNoZoneWithZONEMD`.
