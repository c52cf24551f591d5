# F2920: a standby that has a change and no plan drops it

**Found by** [a parted storm](../storms-behind-the-losses.md), seed 4101374 at fa524527 and 0eaf791e. It has not been played with processes.

**How it showed.** One of three replicas led alone. A new one joined its set, and stored a change while it still gathered the leader's plan. The leader counted the change as secured, which is when it gives a 202, and was paused 0.1 s after the join.
The newcomer then led with the third replica, and the change was never published. No log said so. No confirmed change is lost.

**Cause.** A standby counts for a 202 once it has stored the feed, with or without a plan of that leader. The next leader finds only an earlier leader's plan, which the log has outrun.
It cannot tell the feed from one that a rival has gone on without, so it inherits nothing. What is left of [F2712](F2712-full-disks-and-a-restart-drop-waiting-changes.md) ends in the same way, but this needs no full disk.

**Tests.** `TestBugAStandbyWithoutTheLeadersPlanDropsAChange` is expected to fail, and fails at fa524527 too. `TestAStandbyWithTheLeadersPlanKeepsAChange` is its control.

**Cost.** Nothing was changed.

**Ended.** Nothing is acknowledged before its receipt, and no leader inherits a queue. See [the entry](../a-queue-ends-with-its-leader.md). The paragraphs above describe the code and the tests before that.
