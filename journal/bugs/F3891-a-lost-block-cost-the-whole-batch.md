# F3891: a lost block cost the whole batch

**Found by** tracing the stream's pace in the race against Knot, with two million delegations and one witness.

**How it shows.** A large batch goes at the least pace from some moment on, and stops just short of its end. Each witness then fetches all of it again. In the traced run that took 49 s of the load's 105.
It needs a block that every witness has lost. That was seen with one witness, and never with four. An outage of the leader's link would do it to any roster.

**Cause.** The leader drops a block's symbols after 240 further blocks and 1.2 s. A witness asks the leader only at its third try, and gets 500 symbols a second. So after a burst of losses the leader no longer had what was asked for, and no neighbour had it either.
The witness's count of blocks then stayed behind for good, which the pace takes for a queue.

**Tests.** `TestBlocksThatAllWitnessesHaveLostAreCodedAgain` and `TestRequestsForOldBlocksCostTheLeaderLittle`.

**Fix.** The leader keeps each block's root and signature, and codes the block again when it is asked for. It does that at most 40 times a second, and signs nothing anew. Liars can use those 40 up, and then the batch is fetched whole, as before.
To keep the symbols for 12 s took that load from 105 s to 55, in one run each. It was not chosen, since the leader's own memory rose from 491 MiB to 1,126.
