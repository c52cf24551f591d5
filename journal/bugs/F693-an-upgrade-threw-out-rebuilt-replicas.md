# F693: after a rebuild by version 5 on other machines, the upgrade threw out the live replicas

**How it showed.** A tester of [F580](F580-a-rebuild-took-the-replicas-out-of-the-escrow.md)'s fix rolled the replicas back to version 5, rebuilt from nothing with two new addresses of three, and upgraded. The leader removed the new replicas, and the log stopped.

**Cause.** Version 5 leaves the escrow as it is, and since F580 that always names the replicas. The upgraded leader took its own log for an old disk.

**Tried, and undone.** A leader kept its replicas if its log had no marker, had gone on since the escrow's ballot, and had others in the place of half of the escrowed ones. But a rollback with a backup looks just the same.
A tester so had a confirmed removal undone, which is worse than this halt.

**Cost.** None.

**Tests.** `TestAnUpgradeKeepsTheReplicasOfARebuildByVersion5` and `TestBugAnUpgradeKeepsOneNewReplicaOfARebuildByVersion5` are expected to fail. `TestOldDisksThatCouldWriteNoOrdersUndoNoRemoval` fails with the rule that was undone.

**The end.** The leader asks, as in [F708](F708-an-upgrade-undoes-orders-after-a-restore.md), whose test has two lists of replicas too.
