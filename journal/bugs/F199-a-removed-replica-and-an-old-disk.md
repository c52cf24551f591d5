# F199: a removed replica that runs on and one old disk undo confirmed orders

**How it showed.** In write storms a replica was removed and left running. Another came back with a disk from before that, while the rest were silent. The two elected a leader, and the rest followed it: the removal and all later orders were lost. No change was.

**Cause.** The two are a majority of the replicas that the old disk knows.

**Tried.** A replica that has heard of its removal now neither votes nor stands, unless it is in touch with a majority of those that stay (`mayBeOutlived`). That closes the usual case. One that has not heard of it
sees, with the old disk, exactly what they would see if the third replica had simply died, and then they must go on. To tell the two apart, orders would have to be lodged with the witnesses, in a statement of another format.

**Cost.** None: without that majority the log could not go on after the removal either.

**Tests.** `TestAnOrderOutlastsAnOldDiskAndAReplicaThatKnowsOfItsRemoval` fails without the fix. `TestBugAnOrderOutlastsAnOldDiskAndAReplicaThatDoesNotKnowOfItsRemoval` is expected to fail.

**Attack.** A second reader found that `mayBeOutlived` could stop the log: F293.

**Still open.** If a replica that was away during its removal is left running, and another is restored from a disk older than that removal while the rest are out of touch, the removal and later orders (such as a revocation) can be undone. Stop a removed replica and destroy its folder, as the command says, and empty a data folder instead of restoring it.
