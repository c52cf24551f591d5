# F2500: a true record of a private type stops a signed zone

**Found by** a model testing the DNS connectors.

**How it showed.** Knot signed a record of TYPE65323. That version, and each later one, was refused for a DS record without a signature.

**Cause.** An unfit DS record is [set aside](../setting-a-record-aside.md) under that type, and `asSigned` turns every such record back.

**Test.** `TestBugASignersOwnRecordOfThePrivateTypeIsTakenForOneSetAside`.

**Still open.** Not attempted. A signature over the private type would tell the two apart, but not at a delegation, where that type is not signed.
