# F697: a removed replica that still ran took over after the others had started without their disks

**How it showed.** A tester of F690's fix removed a replica that was cut off, and revoked a token. The replica was left running, and in `authorities`. The other two started once with their disks unmounted, and were then mounted one at a time.
With witnesses that keep no escrow, both orders were undone for good. With current witnesses the removed replica led only until the escrow was read.

**Cause.** A replica founds the group anew by itself if it has caught up at any time since its start, however long it has had no leader. The sound disks hear it, because a listed replica follows it, and drop their logs for its group.

**Fix.** A replica cannot know that it has not missed its removal. So it founds by itself only if what it may have missed can be had from the escrow: a threshold of the witnesses have said that they keep one ever since it last had a leader, and no replica ran version 5
when it was last current. They must also have just said that the log has not gone on for more than a few seconds without it (`considerFounding`). It takes no change or order before it has read that escrow.

**Cost.** The loss of most disks needs `--rebuild`, as it did in version 5, while an upgrade is not finished, if the survivor was out of touch for over 8 statements or 5 s before it, or if it has not heard a threshold of witnesses while it had a leader.

**Tests.** `TestBugARemovedReplicaThatRunsOnTakesOverAfterAStartWithoutDisks` failed before and passes now.
So does the tester's case.

**Attack.** A first fix went only by the witnesses' escrow. A tester rolled the other two back while the replica was cut off, so that they wrote none. A second went only by the statements, and another tester had the removal confirmed while the witnesses
were stopped for their upgrade. The orders were undone each time, so now both must hold. `TestAReplicaThatTheLogHasLeftBehindUndoesNothingBesideEmptyDisks` and `TestAReplicaThatWasCutOffBeforeTheWitnessesUpgradeFoundsNoGroupByItself` failed before.
The second fix had let a survivor that started in an outage found by itself. Its test now has the operator rebuild: `TestASurvivorThatStartedInAnOutageGoesOn`.

**What is left.** The replica sees neither sign if the others are rolled back to version 5 and remove it during an outage of the witnesses. Only never to found by itself would stop that, which is the halt of [F271](F271-two-lost-disks-wait-for-an-operator.md). `TestBugAReplicaThatVersion5RemovedInAnOutageFoundsAGroupByItself` is expected to fail.

**The end.** Version 5 no longer runs beside this release, so every confirmed removal is in escrow, and a removed replica that founds a group reads it before it takes anything. `TestARemovalOutlastsAStartWithoutDisksBesideTheRemovedReplica` takes the place of the marked test. Folders that version 5 has written are imported with all replicas stopped: see [F708](F708-an-upgrade-undoes-orders-after-a-restore.md).

**With [one consensus](../one-consensus.md).** No group is founded. Whoever leads has the orders from the witnesses, and the tests hold that nothing is undone.
