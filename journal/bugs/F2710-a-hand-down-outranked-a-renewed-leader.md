# F2710: a hand-down's waiting change undid what a renewed leader had confirmed

**Found by** a storm that parts the replicas, in 2 seeds of the first 120. It has not been played with processes.

**How it showed.** Two standbys were cut off from the leader and the witnesses. They handed the lead down, and gave 202 for a change. The leader went on alone, and confirmed the next change to that name. The cut ended as the lead changed again, and the first change was published on top. It is what was left of [F2007](F2007-an-inherited-change-undoes-a-later-one.md), whose tests have the leader among those that are cut off.

**Cause.** A new leader inherits the feed that the newest plan names, and any with a higher ballot. But a renewal keeps its feed, so the hand-down's had the higher ballot, though the log had gone on without it.

**Fix.** `strays.go`. A feed whose ballot lies between the plan's feed and the plan's own ballot is stray. A change of it is dropped if it edits a name that the log has edited since the cut.
A first try dropped the whole feed, which `TestWaitingChangesAreJudgedAgainAfterADraftOfAnotherLeader` forbids. The next leader's plans no longer show that gap, so if the renewal did not hear every replica, they name only that leader's own feed.

**Cost.** After over 600 statements or 16 MiB, the whole stray feed is dropped. While a replica is away, waiting changes are dropped if two leaders fail in a row, the second before it has judged them.

**Test.** `TestAChangeOfAHandDownUndoesNoneThatTheOldLeaderHasConfirmedSince`.
