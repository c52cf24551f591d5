# F187: a replica that hears a majority counts as current, though it lacks a published statement

**How it showed.** After the fix of F20, a replica still gave a head that had been passed over 3 s before, or 404 for the statement after it (B9, B22, D81):

- `one-disk-at-a-time`: it was cut off one way, and so heard the others but could not answer. It gave 52 for 9 s, while they had 54.
- `sick-leader@40`: it gave 65, when 69 had been out for 3 s.
- `one-replica`: its disk filled up just as 52 was certified. Witnesses served that, and for the 6 s of the fault it gave 51.
- `batches-under-fire` and `full-disks`: a majority was paused, or the leader was wiped, just after a statement was certified. The rest were one behind for a moment after they had found each other.

**Cause.** `judgeServing` in `authority/serving.go` renews the lease on any word of a majority, unless the replica is over 8 statements behind. It does not ask whether the replica has what that majority had.
And the holders serve a certificate before it is committed.

**Fix.** What a replica has heard renews its lease only once its ledger has caught up with that. If it has been out of touch, or its disk fails, that includes every certificate that it knows of. A first version always counted those, and so said 503 through any outage of the witnesses that began just after they had signed: `TestScripts/gate` found that, and `TestReplicasGoOnServingThroughAnOutageOfTheWitnesses` shows it.

**Cost.** A replica that is over 2 s behind says 503 for its head. One that has never heard of a certificate which only its holders have can still say 404 for it, as the format allows.

**Tests.** `TestAReplicaThatHearsOfStatementsAndCannotGetThemIsNotCurrent`, and `checker/promises/check OUT '/one-disk-at-a-time$'`, which `checker/findings/` has as `a-replica-that-lags-counts-as-current`.

**Attack.** A second reader's test of the sole replica, `TestASoleReplicaWithAFullDiskDoesNotGiveAnOldHeadAsTheNewest`, still failed: a leader whose disk fails steps down, and forgot the certificate that it had given to holders. It now keeps that number. A third reader restarted, paused and cut off replicas during an outage. If that began while a certificate lacked holders, they say 503 until it ends, as they did before this fix; otherwise they serve again.
