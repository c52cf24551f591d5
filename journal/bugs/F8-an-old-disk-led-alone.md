# F8: a disk from when a replica was alone made it a second leader

**How it showed.** An authority grew from one replica to three, and the first came back with an old disk. It elected itself, and both leaders stamped statements.

**Cause.** A restarted replica waited for a majority of the voters in its own log, which is just what an old disk has wrong.

**Fix.** It also counts all who may have joined since: learners, those that are wanted, and those that its configuration lists. It does not vote while the silent ones could be a majority of them all, and does not stand for 10 s while one of them shows a better log. In case its configuration is old too, a sole voter listens for 1 s first, and drops its log whenever it hears that its group has another leader (`consensus/stale.go`).
One other voter has no leader without it. That one tells it of the members that it has missed (F302), and if it has been elected meanwhile and is still in doubt, it drops its log for them.
If it hears no replica, the witnesses tell it: a sole voter that finds the log further on than its disk stays in doubt until the log has stood still for 5 s (`authority/rival.go`).

**Cost.** A sole replica starts 1 s later, and with an old disk 6 s later. If its configuration still lists two that were removed, it waits until they are taken out, and says so.

**Tests.** `TestBugADiskFromWhenAReplicaWasAloneDoesNotLeadAlone` failed before and passes now, and so does `old-disk-leads-alone.sh` with real processes. `TestADiskFromBeforeTheGroupGrewWaitsForTheGroup` adds a cut, restarts of the rest, and an old configuration.
`TestAnOldDiskLearnsOfTheOnlyOtherVoter`, `TestASoleLeaderInDoubtGivesWayToTheOnlyOtherVoter` and `TestAnOldDiskWithAnOldConfigurationSeesTheLogGoOnWithoutIt` each failed before.

**Attack.** A second reader found that it still split a group that had grown to two or four (F240), that a stranger could make a sole voter drop its log (F241), a wait without end (F243), and that it never heard replicas that had been removed and added back (F244). No test reached the dropping of the log; `TestASoleLeaderGivesWayOnceItHearsThatItsGroupHasAnother` does. With an old disk, an old configuration no word from the others and a log that stands still, a replica sees just what a sole one sees, unless the witnesses keep the list of replicas: `TestBugAnOldDiskWithAnOldConfigurationLeadsAloneWhileItIsCutOff` is marked.

**Still open.** If a replica's data folder and its configuration are both restored from when it was the only one, and it cannot hear the others while they publish nothing for 5 s, it leads alone until it hears that they have a leader (never, if there is just one other), and witnesses may get evidence against the authority. Empty the data folder instead of restoring it, and keep `authorities` up to date.
