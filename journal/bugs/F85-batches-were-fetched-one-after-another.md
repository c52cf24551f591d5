# F85: missed batches were fetched one after another

**How it showed.** All witnesses came back with 30 batches missing, which only the replicas had. The log stood still for 43 s.

**Cause.** Replay fetched only small changes ahead. For each batch in turn it gave the other witnesses a second before it asked a replica. And an answer ends at a batch, so it learned of one in each round trip.

**Fix.** Up to 64 MB of later batches are fetched side by side. Where most statements have one, 16 peers are asked for a statement each. Once the witnesses have been slow with one payload, the replicas are asked at once for the rest.

**Cost.** Up to 64 MB more memory while catching up, and more requests to the replicas, which answer them last. The time still grows with what was missed: from the start of the witnesses, 4.3 s for 30 batches, 5.5 s for 60 and 8.3 s for 120.

**Tests.** `TestBugBatchesAreFetchedOneAfterAnother`, the first case, failed before and passes now.

**Attack.** With 240 batches the log still stands still for 10 s. `TestVeryManyMissedBatchesAreFetchedInTime` is expected to fail.

**Still open.** If nearly all witnesses come back together and have missed about two hundred large batches or more, the log waits some seconds longer than promised, and then goes on by itself. Restart witnesses a few at a time.
