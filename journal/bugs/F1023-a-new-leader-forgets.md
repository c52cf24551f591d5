# F1023: a new leader forgets a key's age, and the DS records that were lost lately

**How it shows.** After a change of leader, the gate takes records that only a recent key signs, though resolvers may lack that key. And the hour's count of lost DS records begins again at 0.
A swap of keys in one step, and too large a loss in one change, are still refused.

**Cause.** Both facts are only in the gate's memory. The average for removals outlasts a leader because each change carries it in the replicated log.

**A fix** would carry these two the same way, which alters the log's entries.

**Test.** `TestBugANewLeaderForgetsLostDSRecords`, which is expected to fail.
