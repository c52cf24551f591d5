# F1023: a new leader forgot a key's age, and the DS records that were lost lately

**How it showed.** After a change of leader, the gate took records that only a recent key signs, and the hour's count of lost DS records began again at 0.

**Cause.** Both facts were only in the gate's memory.

**Fix.** Every replica works them out from the published zones, and keeps them in a file ([`past.go`](../../internal/protocol/authority/gate/past.go)). The gate goes by the stricter of that and its own.
To carry them in the replicated log would be exact, but a new form of entry takes two releases. A replica that catches up dates changes by their statements' numbers, or it would hold up a rollover whose wait is over.

**Limits.** A replica with an empty disk knows only what it has seen since. Losses that are not yet published are not added to those of an earlier leader.

**Tests.** `TestBugANewLeaderForgetsLostDSRecords` and `TestBugANewLeaderForgetsAKeysAge`.
