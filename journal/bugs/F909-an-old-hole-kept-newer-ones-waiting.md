# F909: a hole that nobody could fill kept newer ones from being filled

**How it showed.** A tester of the disks added a replica without limits after all nodes had pruned, and paused it for 15 s. It never asked for the certificates that it had missed. A removal waited, and once the others had pruned that time, no node had them (B8).

**Cause.** One cursor swept the holes from the head down, and each failure cost it some seconds. A day of missing log took it 12 hours.

**Fix** ([`fill.go`](../../internal/protocol/catchup/fill.go)). Two cursors take turns at each failure, and one goes back to the top after four.

**Cost.** A hole that nobody can fill is passed at half the speed.

**Tests.** `TestAHoleThatNobodyCanFillKeepsNoNewerOneWaiting` failed before and passes now. So does the tester's case.
