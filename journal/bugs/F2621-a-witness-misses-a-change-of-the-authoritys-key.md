# F2621: a witness that missed a change of the authority's key never returned

**Found by** a model checking a record of the core. Release 2b0540e1 has it too.

**How it showed.** One handover changed the keys of the authority and of all witnesses. A witness that was down or cut off meanwhile never caught up. Nor did a newcomer that was down during the handover which added it, if that changed the authority's key.

**Cause.** It believed no replica, and had no peer that it could reach or authenticate. [F2082](F2082-empty-replicas-after-all-keys-changed.md) had mended the same only for replicas.

**Fix.** Replicas give handovers to strangers too. A witness whose head stands still asks a replica that it does not believe for the next handover, checks it as a client would, and starts again with that roster within the same process.

**Cost.** A few seconds for each handover that it has missed. Replicas of 2b0540e1 give no handovers.

**Test.** `TestAWitnessThatMissesAChangeOfAllKeysReturns`. The tester's scripts for the newcomer and for the cut pass too.
