# F697: a removed replica that still ran took over after the others had started without their disks

**How it showed.** A tester of F690's fix removed a replica that was cut off, and revoked a token. The replica was left running, and in `authorities`. The other two started once with their disks unmounted, and were then mounted one at a time.
With witnesses that keep no escrow, both orders were undone for good. With current witnesses the removed replica led only until the escrow was read.

**Cause.** A replica founds the group anew by itself if it has caught up at any time since its start, however long it has had no leader. The sound disks hear it, because a listed replica follows it, and drop their logs for its group.

**Fix.** A replica cannot know that it has not missed its removal. So it founds by itself only if what it may have missed can be had from the escrow: ever since it last had a leader, a threshold
of the witnesses have said that they keep one, and no replica ran version 5 then (`noteEscrowKept` in `authority/replicas.go`). It takes no change or order before it has read that escrow, and then gives up the lead.

**Cost.** While the witnesses or the replicas are not upgraded, the loss of most disks needs `--rebuild`, as it did in version 5.

**Tests.** `TestBugARemovedReplicaThatRunsOnTakesOverAfterAStartWithoutDisks` failed before and passes now.
