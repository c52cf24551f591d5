# F5324: a follower that caught up threw proof of a fork away

**Found by** a model testing the clients. No release has it.

**How it showed.** A server gave a rival's run to a request that was made ahead, and the true run to its repeat. The follower built the evidence, dropped it, and exited with 0.

**Cause.** Every error of a run ahead was dropped, since the run is asked for again in its turn.

**Fix.** The follower keeps a fork, and reports it before it fetches more.

**Test.** `TestAForkInARunThatIsFetchedAheadIsReported`.
