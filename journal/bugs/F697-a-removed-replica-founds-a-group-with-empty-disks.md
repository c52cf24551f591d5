# F697: a removed replica that still ran took over after the others had started without their disks

**How it showed.** A tester of F690's fix removed a replica that was cut off, and revoked a token. The replica was left running, and in `authorities`. The other two started once with their disks unmounted, and were then mounted one at a time.
With witnesses that keep no escrow, both orders were undone for good. With current witnesses the removed replica led only until the escrow was read.

**Cause.** A replica founds the group anew by itself if it has caught up at any time since its start, however long it has had no leader. The sound disks hear it, because a listed replica follows it, and drop their logs for its group.

**Fix.** None yet. A replica could found by itself only if it had a leader until shortly before the others came back empty, or none could leave its group for a leader that it knows to be removed.

**Tests.** `TestBugARemovedReplicaThatRunsOnTakesOverAfterAStartWithoutDisks` is expected to fail.

**Still open.** If a replica that missed its removal is left running and in `authorities`, and the others start without their disks, it can lead for a while. If the witnesses have not been upgraded yet, its removal and later orders are undone. Stop a replica that you remove, and take it out of `authorities` at once.
