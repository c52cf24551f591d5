# F184: while the log waits, a replica that lacks the newest full certificates never gets them, and says 404

**How it showed.** In `handovers-under-fire` at 23c2025 the log stood at 39, and a replica was rolled back by 25 s. A minute later it still said 404 of the full certificates of 36, 37 and 39, which it had served before (D54, D70).

**Cause.** `Keeper.gaps` in `authority/full/collector.go` asks only for what is overdue, and measures that in statements behind the head, not in time. While the head stands still, the last four never become overdue.
The same is so at 28af9af.

**Fix.** Once the head has stood still for 4 s, all up to it are overdue (`lastOverdue`).

**Cost.** None.

**Tests.** `TestAWipedReplicaSaysThatItIsFillingUntilItHasThemAll` now demands the last four too, and fails without the fix. `newest-full-certificates-in-an-outage` in `checker/findings/` now passes.
