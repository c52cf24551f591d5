# F2072: small changes keep a large batch out of a small zone

**Found by** a model testing under stress.

**How it showed.** Beside one small change a second, a batch of 100 MiB was never published. Each leader and the witness stalled for seconds, and the disks filled.

**Cause.** To move a prepared batch past other changes, only the subtrees that differ are applied again. A small zone is a single run, so that was the whole batch.

**Fix.** A run is split as far as the batch has split it, so only the edits near those changes are applied again.

**Cost.** None. The batch took 33 s, as it does alone.

**Test.** `TestABatchOnASmallZoneIsMovedAtLittleCost`.
