# F2244: pruning at a short interval stops all changes

**Found by** a model testing the operator's tools.

**How it showed.** With `[keep]` on every node and an interval of 20 ms, no change was taken after a restart, until the pruned keys were ten minutes old.

**Cause.** Pruning kept 600 statements, and a leader needs the keys of ten minutes.

**Fix.** A replica keeps ten minutes by the certificates' times, and one older statement, whose certificate shows that nothing recent is gone. Neither a jump nor a hole makes it give those up.
A leader goes by that certificate, also where its present interval would call for more statements: `TestTenMinutesOfTheLogAreEnoughAtAnyInterval`.

Witnesses keep ten minutes too, [if they have the room](F2845-ten-minutes-filled-small-disks.md), for replicas that have all lost their disks. A model testing the first fix showed that those may be lost one at a time, since a replica with a new disk fetches only about 600 statements.

**Cost.** Ten minutes of the log may pass a node's `[keep]`. At an interval of a second, that is the 600 statements which it kept anyway.
So a check of pruning with real processes either waits ten minutes, or leaves the witness too little room, as `TestAWitnessThatKeepsLittle` does. A switch for tests did that at first, and [was taken out](F3261-checks-that-had-become-weaker.md).
Moving those processes' clocks instead would need a patch of their memory, since Go reads the time without the C library.

**Tests.** `TestNoLimitPrunesWhatIsRecent`, and the scripts `pruning-at-a-short-interval` and `an-empty-replica-among-pruning-witnesses`, fail without the fix. `TestEmptyReplicasFindTheKeysAtWitnessesThatPrune` and `TestReplicasThatLoseTheirDisksInTurnFindTheKeysAtWitnessesThatPrune` show only that ten minutes at the witnesses are enough, since they set that themselves.
