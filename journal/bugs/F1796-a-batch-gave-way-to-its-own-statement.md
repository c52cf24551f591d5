# F1796: a batch gave way to its own statement, and the log stopped

**How it showed.** In the storms of faults with seeds 9210279 and 9219743, a handover was drafted, the leader changed, and most witnesses came back without the new roster's file. The handover was never published.

**Cause.** A leader deals no batch while a statement has waited longer than usual. Here that statement waited for the batch. The new leader's offers said that no block had been sent yet.
A witness took each offer as a sign that the stream had not failed, and so never fetched the batch. Old disks are not needed: it is enough that a threshold cannot be had without witnesses that lack the batch.

**Fix.** Once a draft or a proposal waits for a batch, only a symbol shows that the stream works. After 600 ms without one, the witness fetches the batch from its peers and the leader.
The leader could have exempted that batch instead. But the offers of a deposed leader, or of a replica that lies, would still have kept witnesses from fetching.

**Tests.** `TestABatchThatGivesWayToItsOwnStatementIsFetched`, and both seeds in `TestSeedsThatFailed`. All three fail without the fix.
