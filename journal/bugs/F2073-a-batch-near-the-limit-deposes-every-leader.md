# F2073: a batch near the limit deposes every leader

**Found by** a model testing under stress, after a review of the design.

**How it showed.** Each leader stalled for up to 0.9 s after it had taken a batch of 253 MiB, and was replaced.

**Cause.** The queue scanned the batch for signatures, and for its names, on the leader's goroutine.

**Fix.** The gate's job in the background does both, for every batch. Two lists of names are compared through the shorter.

**Cost.** Eight bytes for each name of a waiting batch.

**Test.** `TestAQueueDoesNotReadABatchToSeeWhetherItSigns`.
