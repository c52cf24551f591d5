# F8: a disk from when a replica was alone made it a second leader

**How it showed.** An authority grew from one replica to three, and the first came back with an old disk. It elected itself, and both leaders stamped statements.

**Cause.** A restarted replica waited for a majority of the voters in its own log, which is just what an old disk has wrong.

**Fix.** It also counts all who may have joined since: learners, those that are wanted, and those that its configuration lists. It does not vote while the silent ones could be a majority of them all, and does not stand for 10 s while one of them shows a better log. In case its configuration is old too, a sole voter listens for 1 s first, and drops its log whenever it hears that its group has another leader (`consensus/stale.go`).
One other voter has no leader without it. That one tells it of the members that it has missed (F302), and if it has been elected meanwhile and is still in doubt, it drops its log for them.
If it hears no replica, the witnesses tell it (`authority/rival.go`). Their escrow has the list of replicas (F6). A leader that finds one there that it had missed stays in doubt, and so stamps nothing, until a majority of that list follow it.
A leader of version 5 makes no escrow, so a sole voter that finds the log further on than its disk also waits until the log has stood still for 5 s.

**Cost.** A sole replica starts 1 s later, and with an old disk 6 s later. If replicas were added after that disk, it waits for them, or for `--rebuild`. If its configuration still lists two that were removed, it waits until they are taken out, and says so.

**Tests.** `TestBugADiskFromWhenAReplicaWasAloneDoesNotLeadAlone` failed before and passes now, and so does `old-disk-leads-alone.sh` with real processes. `TestADiskFromBeforeTheGroupGrewWaitsForTheGroup` adds a cut, restarts of the rest, and an old configuration.
`TestAnOldDiskLearnsOfTheOnlyOtherReplica`, `TestASoleOldDiskThatWasCutOffJoinsTheOnlyOtherReplica`, `TestAnOldDiskWithAnOldConfigurationSeesTheLogGoOnWithoutIt`, `TestAnOldDiskThatIsCutOffFromTheOnlyOtherReplicaStopsNothing` and `TestAnOldDiskWithAnOldConfigurationLeadsByTheListOfTheWitnesses` each failed before.

**Attack.** A second reader found that it still split a group that had grown to two or four (F240), that a stranger could make a sole voter drop its log (F241), a wait without end (F243), and that it never heard replicas that had been removed and added back (F244). No test reached the dropping of the log; `TestASoleLeaderGivesWayOnceItHearsThatItsGroupHasAnother` does.
Of the rule about the escrow, a second reader found that two old disks got past it ([F450](F450-two-old-disks-made-a-second-leader.md)), and that the wait could undo an order ([F451](F451-a-leader-that-waited-used-old-answers.md)).
The test `…LeadsAloneWhileItIsCutOff` used to forbid that a disk which hears nobody is elected. It cannot tell itself from a sole replica in an outage, so it still is. `TestAnOldDiskThatIsCutOffFromEveryoneDoesNoHarm` keeps that case:
it serves nothing, takes no change or order, and stamps nothing once it reaches the witnesses. Two good disks lose no waiting change to it (`TestAnOldDiskThatLedAloneIsJoinedByTwoGoodOnes`).

**With [one consensus](../one-consensus.md).** An old disk may lead alone, since its claim outbids every other leader and reads the list from the witnesses. The tests hold that no number is stamped twice, no order is undone, and the log goes on.
