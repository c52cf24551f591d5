# F33: stamps with false roots passed for votes

**How it showed.** The authority stamped a signed statement with 256 false roots. Those filled every answer to a sample, so a witness with an old disk signed twice though all its peers knew better.
2,000 such stamps took 115 MB.

**Cause.** A candidate counted as a vote if it had a vote's statement. Votes are exempt from the pool's bounds, and an answer kept only the last 256.

**Fix.** A candidate is a vote only if its root and roster are the vote's too. And an answer has room for the votes first, so that valid rivals cannot push one out either.

**Cost.** None.

**Tests.** `TestBugFalseRootsPushAVoteOutOfTheSample` and `TestBugFalseRootsGrowThePoolWithoutBound`, the first cases, failed before and pass now.

**Attack.** A second reader saw both tests fail when only statements are compared, and found no other way from a false root to a vote.
