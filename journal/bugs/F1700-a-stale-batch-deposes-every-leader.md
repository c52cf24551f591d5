# F1700: a batch that had waited deposed every leader

**How it showed.** On [separate machines](../on-separate-machines.md), with 400,000 names on disk, 200 changes a second and batches of 10 MB, the lead changed every 3 s for minutes, also after the faults and the load had ended. Ticks were late, and batches waited for good. Nothing that was confirmed was lost.

**Cause.** A replica prepares a batch once, as it arrives. Its statement then moves it past all that has joined the chain since, on the replica's own thread. In memory that is quick. On disk it reads and hashes the pages of three tries, and took 1.1 to 3.1 s.
The standbys replaced the silent leader, which threw the result away, and the successor had the same work to do. After a restart a batch was not prepared at all.
Besides, each choice of small changes held every waiting batch's names against the others', only to leave that batch out.

**Fix.** The batch whose turn is next is prepared again in the background whenever the chain has moved by 32 KiB ([`blobs/batches.go`](../../internal/protocol/authority/blobs/batches.go)). No statement names it while it is behind by another batch, or not prepared. Small changes never make it wait, since they may never stop.

**Cost.** While a batch waits in a busy zone, each replica moves it once a statement, on another core.

**Tests.** `TestBatchesThatHaveQueuedAreNotAppliedOnAReplicasThread` fails without the fix, with and without a restart.
