# F302: after one of two replicas was replaced, an old disk of the other stops the log

**How it showed.** As [F300](F300-an-old-disk-elects-a-replaced-replica.md), but the removed replica was stopped. The newcomer had the whole log, both ran, and there was no leader a minute later.

**Cause.** The old disk's voters were itself and the removed one, so it never heard a majority, and did not vote. Only a leader could have told it of the newcomer, which needed that vote to lead.

**Fix.** What is committed is so whoever tells of it. While there is no leader, a replica tells any that is behind it, and has other members, of its last committed entry, and offers its state (`consensus/committed.go`).
The other is then as if its disk were newer, and the rules for old disks stay as they are.

**Cost.** A message, `Committed`, and two numbers in a keepalive. Version 5 neither tells nor is told.

**Tests.** `TestBugTheLogGoesOnWithADiskFromBeforeOneOfTwoWasReplaced` and `TestAnOldDiskLearnsOfTheOnlyOtherReplica` failed before and pass now. So does `TestBugAnOrderOutlastsAnOldDiskAndAVoterThatHasNotHeardOfANewcomer`.

**Attack.** A second reader gave a forked old disk the later term and restarted it, and the good disks kept their log (`TestAnOldDiskThatLedAloneIsJoinedByTwoGoodOnes`). Two replicas that were removed made no second leader (`TestTwoThatWereRemovedMakeNoSecondLeader`).

**With [one consensus](../one-consensus.md).** The log goes on without replicas that are down, and so without a change that only waits on their disks. Its sender repeats it.
