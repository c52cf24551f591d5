# F1042: spare NSEC records beside ZONEMD, and a CNAME record at a hash, stop a zone

**Still open.**

**With a ZONEMD record,** the resolver cannot leave spare records out ([F1041](F1041-spare-denial-records.md)), because Unbound checks the digest. So an NSEC record below a delegation, or part of an NSEC chain beside NSEC3, is still refused there.
That meets a zone which Knot 3.2 signs with NSEC and ZONEMD. To take it would make Unbound fail for the names after that delegation. Spare NSEC3 records pass, and Unbound fails for some absent names until they are gone.
[The guide](../../docs/zones.md#the-gate) has the way out.

**A CNAME record whose owner is an NSEC3 hash** stands beside that NSEC3 record. The form that every witness checks forbids that, and witnesses of all versions must agree on it. It meets only a zone with NSEC3 that lets others add CNAME records directly below its apex.

**Test.** `TestBugAHiddenNSECRecordStopsAZoneWithADigest`.
