# F3640: short changes missed their tick in a busy signed zone

**Found by** playing `target/tld` in the simulator, with 100,000 delegations and 256 witnesses. No release has it.

**How it shows.** The median wait was 1,348 ms, against a floor of 239. Each tick's marker came out in the statement after its own.

**Cause.** A busy zone's draft [does not wait for the last segment](../what-a-witness-writes.md#the-swing). So the shortest new changes are left out of that segment, and ride in the draft.
They were left out only if the later changes might overtake them. In a signed zone a signed change overtakes nothing, so they stayed in the segment. The scenarios that were played then were all unsigned.

**Tests.** `TestShortChangesRideInABusySignedZone` has a median of 1,253 ms without the fix.

**Fix.** That segment then ends before the first rider. The changes after it go in the next tick's first segment, and so in the same statement as before. The median wait is 349 ms.

**Cost.** While segments take over 550 ms to be confirmed, those changes wait a statement longer.
