# F55: one witness, within its budget, kept every batch from being published

**How it showed.** A witness asked the leader for chunks 200 times a second. An acknowledged batch was never published.

**Cause.** Chunks and batches shared the pacer's lowest priority, and in each step the chunks went first. The schemers could say this, but the search gives the leader 1 Gbit/s and by default no batch. And a run in which a batch is still waiting at the end breaks no promise.

**Fix.** Chunks, and the answers for catching up, have a priority of their own, below the batch. A refusal is paced too, and is left out if the link has no room.

**Cost.** While the leader's link is full of a batch, a witness that is behind gets nothing from it, and must turn to its peers or another replica.

**Tests.** `TestBugOneGreedyWitnessStopsEveryBatch`, the first case, failed before. The batch now takes 2.3 s, as in the control. The attack `chunks-before-a-batch` has a gang do the same: without the fix its batch is never published, and `TestKnownAttacks` now checks that. The pesterers do not find this request by themselves.

**Attack.** 500 liars drew all the addresses, repairs and refusals that they may from a leader of 100 Mbit/s, and the batch was published after 7.6 s (`TestAnswersThatGoBeforeABatchLeaveItRoom`, with `-large`). Addresses alone made no tick late on the worst paths. With the fix taken out, the checker now reports the batch by itself ([F203](F203-the-lab-overlooked-a-batch-kept-out.md)).
