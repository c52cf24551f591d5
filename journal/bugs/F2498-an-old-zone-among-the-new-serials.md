# F2498: an old zone among the new serials is believed

**Found by** the author of the fix of [F2497](F2497-an-old-zone-came-back-after-an-order.md), in a unit test.

**How it showed.** Two signers had the bad version 9. The operator went back to 8 at one, and left the other as it was, though the status named it. The first made a new 9. The other signed its old zone again as 10, and that was published.

**Cause.** A server is judged by its serial alone. Once the new serials reach an old server's, it looks like one that is in step.

**Still open.** Its next version is then published. So is its present one, if an order names just that serial while the other server is silent or has moved on. A fix would compare each server's records with the published ones, leaving out what two signers make differently. That has not been tried.

**Test.** `TestBugAnOldZoneAmongTheNewSerialsIsBelieved` is expected to fail. `TestRandomHistoriesOfTwoServers` leaves these stories out.
