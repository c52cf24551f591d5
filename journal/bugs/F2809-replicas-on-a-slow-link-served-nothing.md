# F2809: replicas with a round trip of 2 to 3 s served nothing

**Found by** a model checking a record of the core, with processes. Release 2b0540e1 does the same.

**How it showed.** All reached the witnesses at once, and the log ticked on. But every replica said 503 for as long as the link was slow, and no status named a problem. With the link cut, a change was confirmed in 3 s.

**Cause.** The set's answers were always older than the lease of 2 s. They kept coming, and replicas stay in touch up to 3 s, so the leader never renewed without them.

**Fix.** A replica whose last four round trips have all taken over 1.9 s is out of touch, and counts as silent in the set: `TooFar` in [`peers.go`](../../internal/protocol/authority/peers/peers.go).
That holds only once a replica has led. At first it did not, and one far replica kept a new log from beginning, as a model attacking the fix showed.

**Cost.** A leader goes on alone over such a link, so it gives no 202, and only it serves.

**Tests.** `TestReplicasThatAreTooFarApartForALeaseGoOnAsIfCutOff` and `TestALogBeginsThoughAReplicaIsTooFarForALease`. `TestBugReplicasThatAreNearlyTooFarApartGiveNoHead` is expected to fail.

**Ended.** A head waits for a word that was asked for after the request came. See [the entry](../a-head-rests-on-no-clock.md). The paragraphs above describe the code and the tests before that.
