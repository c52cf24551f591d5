# F895: during an upgrade, `replica remove` dropped the only copy of old statements

**How it showed.** A tester of the operator's tools removed the one replica that kept everything, while a pruned one still ran version 5. That succeeded without `--force`, and 241 statements were on no node (B8, B30, D136).

**Cause.** A keepalive of version 5 says nothing of history, and that was read as lacking none.

**Fix.** Such a replica counts as one that is out of touch: it may have all if it leaves, and nothing if it stays.

**Cost.** During an upgrade, a removal needs an upgraded replica that stays and has the history, or `--force`.

**Tests.** `TestAReplicaOfVersion5IsNotTakenToHaveThePast` failed before and passes now. So does the tester's case. The stand-in for version 5 was kinder than the real thing, and now leaves the history out too.

**Today.** A replica of version 5 no longer works beside this release, so that test is gone. `TestTheLastReplicaWithThePastWaitsForItsSuccessor` and `TestARemovalDoesNotGoByTheWordOfAReplicaThatHasJustStopped` hold the rule: only a replica that shows that it has the history counts as having it.
