# F2067: refused batches and versions filled every disk

**Found by** two models, one testing the nodes' storage and one a registry's zone.

**How it showed.** Each refusal of a batch that touched all of a 75 MiB zone left 69 MiB on each replica, and twice that on the leader. After 12 to 17 the disks were
full and the log stopped, and a restart did not always help. While the gate refused a primary's version, the witnesses' pages grew too.

**Cause.** All trials spilled into one series of files, and a checkpoint listed every file from its oldest on. Only a lap freed them, and a lap first needs room for a zone.
A replica also tried each batch as it arrived, and held the result for 30 s after its refusal.

**Fix.** Each piece of work spills to files of its own, and a subtree's shelf has only the files of what it was made from. So a checkpoint lists no file of a trial that came to nothing.
Such a file is deleted once no snapshot refers to it, which takes no room and no save. A replica tries a batch on a large zone only when its turn comes, and lets go of the result once nothing names the batch.
A start that finds over three times the zone empties the files in which it has no page, which frees a disk that an earlier release has filled. [The design](../room-for-trials.md) has what else was weighed.

**Cost.** A collection of the heap every 5 s while over 32 MiB of such files are held. On a large zone a replica prepares a batch after the gate's verdict, and not beside it.

**Tests.** `TestRefusedTrialsTakeNoRoom` and `TestAStartFreesAFullDiskOfDeadPages` in `pages`; `TestRefusedBatchesLeaveNoPagesOnAnyReplica` in `authority`.
