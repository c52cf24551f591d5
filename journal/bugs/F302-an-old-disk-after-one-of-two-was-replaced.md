# F302: after one of two replicas was replaced, an old disk of the other stops the log

**How it showed.** As [F300](F300-an-old-disk-elects-a-replaced-replica.md), but the removed replica was stopped. The newcomer had the whole log, both ran, and there was no leader a minute later.

**Cause.** Not traced. The old disk's voters are itself and the removed one, and the newcomer needs its vote. It is the same without `mayBeOutlived`. No fix was tried.

**Tests.** `TestBugTheLogGoesOnWithADiskFromBeforeOneOfTwoWasReplaced` is marked.

**Still open.** If one of only two replicas is restored from a disk older than the replacement of the other, the log does not resume by itself. Run three replicas, and do not restore a folder from before a change of the replicas.
