# F580: after a rebuild from nothing, a restore undid confirmed changes of the replicas

**How it showed.** A tester of the operator's guides replaced a replica, rebuilt from nothing, and later restored two replicas from before the replacement. The removed one was a voter again, and the newcomer was out for good.
In the simulator it was enough that all replicas once started with their disks not mounted.

**Cause.** The escrow named the replicas only if an order had set them in that log. A log founded from nothing has no such order, so its escrow replaced the list by none, which a restore reads as "leave them".

**Fix.** The escrow always names the replicas. A leader with no record of the witnesses' log claims no ballot and writes no escrow until it is started with `--rebuild` (`claim` in `authority/escrow.go`).

**Cost.** A restore may take one entry more.

**Tests.** `TestAReplacementOutlastsARebuildAndThenOldDisks` and `TestAStartWithoutDisksUndoesNoRemoval` failed before and pass now.
