# F2711: a leader that drops a change and dies takes the later ones with it

**Found by** [a parted storm](../storms-behind-the-losses.md), seed 4001006 at d3044d57. It has not been played with processes.

**How it showed.** Changes had a 202, and the leader died. Its heir dropped one whose token was revoked, and took the rest. The heir died when its plan had reached the third replica, and its feed had not. The other two went on, and one of them had all the changes on disk. None was published. No confirmed change is lost.

**Cause.** Since [F2550](F2550-a-dropped-change-comes-back.md), a leader that dropped a change said at once that only its own feed counts. That feed might be on no other disk yet, or lack what the leader had yet to judge.

**Fix.** `legacy.go`. A leader that drops a change drafts no later one until it has judged the rest, and most of its set have stored them. Only then does it disown the older feeds.
Its successor may never meet the dropped change, since a replica forgets that once it is fed the next. So the successor of a leader that had not finished holds back all changes in the same way. Without that rule the dropped change came back, and undid a published one.

**Cost.** After a drop, or two fail-overs in a row, inherited changes wait for one sync at the standbys, and for the examination of any inherited batch ([F1701](F1701-an-inherited-batch-holds-up-every-change.md)). If most disks refuse writes, they wait 3 s more. No format changes.

**Tests.** `TestALeaderThatDropsAChangeAndDiesLeavesTheLaterOnes`, `TestALeaderThatDropsAChangeAndDiesLeavesThoseThatItHasNotJudged` and `TestADroppedChangeDoesNotComeBackAfterALeaderThatNeverHadIt`.
`TestBugALeaderThatDropsAChangeAndPutsOffAnotherTakesThatWithIt` is expected to fail.

**Ended.** Nothing is acknowledged before its receipt, and no leader inherits a queue. See [the entry](../a-queue-ends-with-its-leader.md). The paragraphs above describe the code and the tests before that.
