# F695: in an authority that has never given an order, a restore brings back the replicas from before a rebuild

**How it showed.** A tester of [F580](F580-a-rebuild-took-the-replicas-out-of-the-escrow.md)'s fix rebuilt from nothing with one new address, and later restored the other two replicas from before that. The dead address was listed again, and the new replica was out.

**Cause.** Nothing is escrowed before the first order, so the witnesses have no list of replicas.

**Fix.** A rebuild is over only when the witnesses hold its list of replicas. If there has been no order, its leader makes one of the founders (`escrowFounders` in `authority/replicas.go`).
Witnesses that keep no escrow cannot be told, and are not waited for.

**Cost.** A rebuild takes one escrow longer, or two round trips more if it is the first.

**Tests.** `TestBugTheReplicasOfARebuildOutlastOldDisksWithoutAnyOrder` failed before and passes now. The stand-in for a rebuild by version 5, in the tests of [F693](F693-an-upgrade-threw-out-rebuilt-replicas.md), now hides that the witnesses keep an escrow.
