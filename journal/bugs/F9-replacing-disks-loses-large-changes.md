# F9: replacing disks one at a time lost waiting large changes

**How it showed.** Each new disk voted before it had the large changes that its log named, so after three replacements no replica had them. With over 32 of them it never got any.

**Cause.** A replica was promoted by its Raft log alone. And its downloads pushed each other out of the fetcher.

**Fix.** A keepalive says whether its sender has on disk all that its state names, and a replica gets its vote only then. A node's own downloads wait their turn.

**Cost.** A new disk votes later, by the time that it takes to copy the waiting batches.

**Tests.** `TestBugALargeChangeOutlastsTheReplacementOfOneDiskAtATime`, `TestBugManyLargeChangesOutlastTheReplacementOfOneDiskAtATime`.

**Attack on the fetcher.** With replicas 100 ms apart and 1% of loss, a change of 264 MB was taken after 160 s. A replica with an empty disk then had the state and that change, and voted, after 82 s.

**Attack.** Write storms that empty disks under large changes found no confirmed change lost. They found a removal that stopped the log: F196.
