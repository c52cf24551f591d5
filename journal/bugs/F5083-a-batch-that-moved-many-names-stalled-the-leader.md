# F5083: a batch that moved many names stalled the leader

**Found by** a model testing the limits, in 0.8.0.

**How it shows.** One batch gives 600,000 delegations other name servers. The leader is silent for 20 s after it has examined the batch. With three replicas it is deposed, the next leader does the same, and the batch is never published.

**Cause.** To learn whether the batch may overtake earlier changes, the gate looked up each moved name, on the replica's own goroutine. It did the same for a change of up to 256 KiB that smaller ones had passed during its examination.

**Fix.** A change that moves names, and touches the servers or addresses of over 1,000, overtakes none, so nothing is looked up. Any change with that many is moved past later ones in the background, whatever its size.

**Cost.** Such a change waits for the batches that the gate took before it.

**Tests.** `TestTheReplicaDoesNotWaitWhileEachMovedNameIsLookedUp`.
