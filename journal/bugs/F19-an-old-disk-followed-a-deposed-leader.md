# F19: an old disk caught up with a deposed leader

**How it showed.** A replica helped to elect a new leader, came back with a disk from before that, and answered the old one. That made a majority, and a second statement was stamped at a published number.

**Cause.** A restarted replica did not vote, but it acknowledged entries, which counts as much.

**Fix.** It answers no leader until it has a proof that this one is not deposed (`believes` in `consensus/stale.go`). Either every majority has a voter, other than itself, that is in no later term; or the leader has since committed a new entry without its help, which heartbeats now show. With neither, the leader steps down, and the next one is in doubt and asks the witnesses.

**Cost.** With one of three replicas down, a quick restart of the follower now costs an election and an inquiry: about 2 s, and 1.5 s more if a witness is silent. Heartbeats have two more numbers.

**Tests.** `TestBugAnOldDiskDoesNotCatchUpWithADeposedLeader` failed before and passes now. `TestTwoReplicasGoOnWhenOneOfThemIsRestarted` bounds the cost, and `TestARestartedReplicaThatHearsOnlyTheLeaderCatchesUp` has the second proof.

**Attack.** A second reader checked the first proof for groups of two to four, and found no gap. The second trusts that a heartbeat is newer than the restart; no test was made of one that is not.

**Late heartbeats** did deceive it: two from before the restart show an entry committed without this replica. The end of the leader's log is now taken from a keepalive that echoes this run's clock. `TestLateBeatsDoNotMakeAnOldDiskAnswerForADeposedLeader`.

**With [one consensus](../one-consensus.md).** A restart forgets the promise, so the replica may follow the deposed leader. Witnesses keep none of that leader's drafts, and the test holds that neither says it is up to date.
