# F697: a removed replica that still ran took over after the others had started without their disks

**How it showed.** A tester of F690's fix removed a replica that was cut off, and revoked a token. The replica was left running, and in `authorities`. The other two started once with their disks unmounted, and were then mounted one at a time.
With witnesses that keep no escrow, both orders were undone for good. With current witnesses the removed replica led only until the escrow was read.

**Cause.** A replica founds the group anew by itself if it has caught up at any time since its start, however long it has had no leader. The sound disks hear it, because a listed replica follows it, and drop their logs for its group.

**Fix.** A replica cannot know that it has not missed its removal. So it founds by itself only if what it may have missed can be had from the escrow: a threshold of the witnesses say that they keep one, and no replica ran version 5
when it was last current. They must also have just said that the log has not gone on for more than a few seconds without it (`considerFounding`). It takes no change or order before it has read that escrow.

**Cost.** The loss of most disks needs `--rebuild`, as it did in version 5, while an upgrade is not finished, or if the survivor was out of touch for over 8 statements or 5 s before it.

**Tests.** `TestBugARemovedReplicaThatRunsOnTakesOverAfterAStartWithoutDisks` failed before and passes now.
So does the tester's case.

**Attack.** A first fix went by whether the witnesses had kept an escrow since the replica last had a leader. A tester rolled the other two back while it was cut off, so that they wrote none, and the orders were undone again.
That fix also kept a survivor waiting that had started in an outage. `TestAReplicaThatTheLogHasLeftBehindFoundsNoGroupByItself` and `TestASurvivorThatStartedInAnOutageFoundsAGroupByItself` failed before the present one.
