# F2500: a true record of a private type stops a signed zone

**Found by** a model testing the DNS connectors.

**How it showed.** Knot signed a record of TYPE65323. That version, and each later one, was refused for a DS record without a signature.

**Cause.** An unfit DS record is [set aside](../setting-a-record-aside.md) under that type, and `asSigned` turns every such record back.

**Fix.** A record gets its type back only if its name has a signature of that type, none of the private type, and at a delegation only if that signature is not true without it. A ZONEMD record may match the zone read in this way, or with every such record given back, as before.

**Cost.** A zone with such a record may be digested twice. While a signer's own record of that type stands at the very name whose DS record is unfit, the two cannot be told apart, and the zone is refused as it is for any bad signature.

**Test.** `TestASignersOwnRecordOfThePrivateTypeIsNotTakenForOneSetAside`.
