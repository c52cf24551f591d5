# F695: in an authority that has never given an order, a restore brings back the replicas from before a rebuild

**How it showed.** A tester of [F580](F580-a-rebuild-took-the-replicas-out-of-the-escrow.md)'s fix rebuilt from nothing with one new address, and later restored the other two replicas from before that. The dead address was listed again, and the new replica was out.

**Cause.** Nothing is escrowed before the first order, so the witnesses have no list of replicas.

**Fix.** None yet. A rebuild from nothing could enter its founders as an order.

**Cost.** None.

**Tests.** `TestBugTheReplicasOfARebuildOutlastOldDisksWithoutAnyOrder` shows it.

**Still open.** If you have never given an order, rebuild from nothing at other addresses, and then restore most replicas from before that, the old addresses are listed again. No order is undone. Give any order after such a rebuild, such as `halden token add`, or put `halden replica list` right after the restore.
