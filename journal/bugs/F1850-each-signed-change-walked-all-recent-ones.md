# F1850: each signed change walked all the recent ones

**How it showed.** On [separate machines](../on-separate-machines.md#six-million), with six million signed names and 300 changes a second, the slowest 1% of changes took 34 s. On one machine, 850,000 names showed the same pattern. No release had it.

**Cause.** The gate examines signed changes one at a time, while those that alter nothing signed pass them. A change that was passed is moved to the newer zone, and its result forgot on which save it had been rebased.
So the next change rebased it again. That walks all that has changed since the last save, and reads its pages. The longer an examination took, the surer it was to be passed, so soon each one paid that.
The queue then filled the leader's backlog, which gave 429. A client that gets 429 asks that replica alone from then on, so a few changes were turned away again and again. All that build on those waited too.

The simulator has no pages, and so could not show it. Behind a hidden primary nothing passes.

**Fix** ([`prepare.go`](../../snapshot/prepare.go)). The result keeps the save if both its sources have the same. [The figures](../the-slow-changes-of-a-large-zone.md).

**Tests.** `TestAChangeAfterAMovedOneReadsOnlyItsOwnPages`. `TestAgainstSnapshotsInMemory` holds moved changes against plain snapshots.
