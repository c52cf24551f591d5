# F1: a large change was acknowledged while on no disk

**How it showed.** A change over 16 KiB that took over 30 s at the gate, or met a partition of 35 s, was acknowledged and never published, and all later changes waited behind it.

**Cause.** A replica deleted a stored change 30 s after the *applied* state had last named it. An open request, the gate and an entry that was not applied yet did not count.

**Fix.** A blob stays while anything names it: a request, the gate, an entry in the log, or the state (`keepComing` in `authority/blobs.go`). Whoever needs it reminds the other replicas each second. Nothing is deleted by a replica that has no leader or is not current. And a change is confirmed only once it is published: see [F13](F13-old-disks-lose-a-confirmed-change.md).

**Cost.** One small message a second for each large change on its way.

**Tests.** `TestBugAChangeThatTheGateTakesLongOverIsPublished`, `TestBugAChangeThatQueuesAtTheGateIsPublished`, `TestBugALargeChangeOutlastsAPartition`, `TestBugALargeChangeOutlastsOneLostDiskAndAPause`, `TestBugAPartitionDuringALargeChangeDoesNotStopAllLaterChanges`. They still hold the authority to a change from the moment that it is in the log, which is sooner than the old acknowledgement. The scripts are `large-change-lost-after-a-partition` and `signing-a-large-zone-loses-the-change` in `checker/findings`.

**Attack.** With `keepComing` and the guard on deletion taken out, 3 of 300 write storms (`TestEveryAnswerHoldsThroughAStorm`) found a waiting change that was never published. With them one in thousands still did: after a pause, a blob was deleted in the step in which the gate proposed its entry. That now names it too. Since [F5001](F5001-a-change-outlives-its-request.md) such a request has timed out, and its sender repeats it: `TestAChangeAtTheGateOutlastsAPause`.
