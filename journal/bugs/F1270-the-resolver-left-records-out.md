# F1270: a DNS server was given less than was cosigned

**How it showed.** By reading. The fix of [F1041](F1041-spare-denial-records.md) had `halden resolver` leave spare NSEC and NSEC3 records out of its transfers. Promise 7 is that the DNS server holds exactly some cosigned snapshot.

**Fix.** The resolver passes on every record. [Spare records](../spare-denial-records.md) are dropped where a whole zone comes in, and the gate refuses edits that add one.

**Tests.** `TestACosignedNSECRecordBelowADelegationIsTransferred`, `TestASpareNSECRecordIsRefusedUnlessItIsPublished`, and with Knot `TestAHoldAndAReleaseStopNoZone`.
