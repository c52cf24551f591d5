# F1230: the simulator blamed a replica for a burst that was too large

**How it showed.** With a burst of 420,000 delegations, the report said that a replica had panicked.

**Cause.** The simulator's client encoded the change on the replica's thread, and panicked at the limit of 256 MiB.

**Fix** ([`limits.go`](../../lab/scenario/limits.go)). A burst or a first zone that the log cannot hold is refused before any node starts.

**Test.** `TestWhatTheLogCannotHoldIsRefused`.
