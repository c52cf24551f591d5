# F2498: an old zone among the new serials is believed

**Found by** the author of the fix of [F2497](F2497-an-old-zone-came-back-after-an-order.md), in a unit test.

**How it showed.** Two signers had the bad version 9. The operator went back to 8 at one, and left the other as it was, though the status named it. The first made a new 9. The other signed its old zone again as 10, and that was published.

**Cause.** A server is judged by its serial alone. Once the new serials reach an old server's, it looks like one that is in step.

**Fix.** [The rule](../which-server-to-believe.md) goes by records. A server that the order does not mean is believed only once it has been seen with those of the new zone.

The same mistake let a replica that could not read the log back count an old serial as taken, and so believe an old server.

**Cost.** While a server is in doubt and its serial fits, each replica transfers its zone for a comparison, in a fiftieth of the time at most.

**Tests.** `TestAnOldZoneAmongTheNewSerialsIsNotBelieved`, `TestAReplicaThatCannotReadBackBelievesNoOldServer` and `TestRandomHistoriesOfTwoServers`.
