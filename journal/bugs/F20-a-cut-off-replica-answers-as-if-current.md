# F20: a woken or cut-off replica answered as if it were current

**How it showed.** It said 404 for published statements and receipts, 401 to a good token, and was ready at 120 statements behind.

**Cause.** Once a replica served, nothing ended that but news, and it got none.

**Fix.** A replica is current for 2 s after the last moment of which a majority has told it, and the clock is read when a request comes, not at the next step (`authority/serving.go`). Otherwise it gives only what holds for ever, and says 503 to the rest. Before it says that a token, a change or a proposal does not exist, it sees an entry of its own through the log.

**Cost.** With a majority of the replicas down, the rest say 503 for the head and for lookups; the witnesses still answer. A wrong token takes a commit to refuse, which requests share, 20 a second at most. For up to 2 s after it is cut off, a replica can still say 404 of a new statement.

**Tests.** `TestBugAWokenLeaderIsSureOfWhatItLacks`, `TestBugACutOffReplicaGoesOnServing`; by hand, `paused-leader` and `cut-off`.

**Attack.** The read API's part had no test, and its first one failed: F186. See also F187.
