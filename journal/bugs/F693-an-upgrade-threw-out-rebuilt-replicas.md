# F693: after a rebuild by version 5 on other machines, the upgrade threw out the live replicas

**How it showed.** A tester of [F580](F580-a-rebuild-took-the-replicas-out-of-the-escrow.md)'s fix rolled the replicas back to version 5, rebuilt from nothing with two new addresses of three, and upgraded. The leader removed the new replicas, and the log stopped.

**Cause.** Version 5 leaves the escrow as it is, and since F580 that always names the replicas. The upgraded leader took its own log for an old disk.

**Fix.** A leader keeps its replicas if half or more of the escrowed ones have been replaced in its log, and that log is no old disk: it has no marker, has issued statements since the escrow's ballot, and has the newest that the witnesses know
(`wentOnWithout` in `authority/escrow.go`). The other orders come back as before.

**Cost.** Such a leader waits for its inquiry before it restores. If version 5 was restored from before half of the replicas were replaced, and went on with the old ones, the upgrade no longer replaces them again.

**Tests.** `TestAnUpgradeKeepsTheReplicasOfARebuildByVersion5` failed before and passes now. `TestBugAnUpgradeKeepsOneNewReplicaOfARebuildByVersion5` shows the rest. That case looks just like a restore by version 5 from before a confirmed replacement, which the upgrade must make again.

**Still open.** If you rebuild from nothing while rolled back to version 5, with fewer than half of the replicas at new addresses, the next upgrade lists the old addresses again. The log goes on. Put `halden replica list` right with `replica add` and `replica remove`.
