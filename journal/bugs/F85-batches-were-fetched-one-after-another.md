# F85: missed batches were fetched one after another

**How it showed.** All witnesses came back with 30 batches missing, which only the replicas had. The log stood still for 43 s. After a first fix, it still did for 10 s with 240 batches.

**Cause.** Replay fetched only small changes ahead. For each batch in turn it gave the other witnesses a second before it asked a replica. And an answer ends at a batch, so it learned of one in each round trip.
Batches did not count when it weighed replay against a jump, so the time grew with their number.

**Fix.** Up to 64 MB of later batches are fetched side by side. Where most statements have one, 16 peers are asked for a statement each. Once the witnesses have been slow with one payload, the replicas are asked at once for the rest.
All batches that it has seen but the largest count towards the weight of what is missing, and if that is more than the zone, it jumps as well. So the time is bounded by the zone's size: for a very large one, see [F90](F90-witnesses-that-return-to-a-large-zone.md).

**Cost.** Up to 64 MB more memory while catching up, and more requests to the replicas, which answer them last. After a jump the history is filled in the background.

**Tests.** `TestBugBatchesAreFetchedOneAfterAnother` and `TestVeryManyMissedBatchesAreFetchedInTime` failed before and pass now.
