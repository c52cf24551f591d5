# F199: a removed replica that runs on and one old disk undid confirmed orders

**How it showed.** In write storms a replica was removed and left running. Another came back with a disk from before that, while the rest were silent. The two elected a leader, and the rest followed it: the removal and all later orders were lost. No change was.

**Cause.** The two are a majority of the replicas that the old disk knows.

**Fix.** A replica that has heard of its removal neither votes nor stands, unless it is in touch with a majority of those that stay (`mayBeOutlived`; see F293). One that has not heard of it can still elect
the old disk. But that leader is in doubt, and takes the removal and all later orders back from the witnesses before anything else: see [F6](F6-an-old-disk-undoes-an-order.md).

**Cost.** That of F6. Once the removal is restored, the log waits for a majority of those that stay.

**Tests.** `TestAnOrderOutlastsAnOldDiskAndAReplicaThatKnowsOfItsRemoval`, `TestBugAnOrderOutlastsAnOldDiskAndAReplicaThatDoesNotKnowOfItsRemoval`, `TestARemovalOutlastsOldDisksEverywhere`, and the write storms.

**Attack.** See [F6](F6-an-old-disk-undoes-an-order.md).
