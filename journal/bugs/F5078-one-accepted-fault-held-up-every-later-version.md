# F5078: one accepted fault held up every later version

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** The signer leaves one DS record unsigned, and the operator accepts that version. The next version takes another name down, and is refused for the old fault. So is each one after it.

**Cause.** The gate asked that the whole zone verify after each change.

**Fix.** If a change to a broken zone does not verify, the gate checks it again, and excuses what it has only kept. That is an RRset that failed before and is unchanged, with its signatures, or the same flaw at the same place in the chain. A false ZONEMD digest is never excused, since each version has a new one. The result vouches for nothing, so the status still names the fault.

**Cost.** While the zone is broken, each change is checked by its difference from the last zone that verified, or whole if the leader has none. For a million signed delegations that can take as long as a first load.

**Left.** Halden's own resolvers serve the last zone that verified until the fault is mended, as before. So a takedown reaches the log and its other readers, and not yet those resolvers.

**Tests.** `TestAZoneAnswersOnlyForTheFaultsThatItBrings`, `TestASignatureThatWasBrokenByForceIsNotTakenAsVerified`. That test and two others used to expect the later change to be refused. They now check directly that the broken zone is not taken as verified.
