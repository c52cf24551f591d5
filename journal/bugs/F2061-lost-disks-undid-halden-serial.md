# F2061: lost disks undid `halden serial 0`

**Found by** a model testing the connectors.

**How it showed.** After that order and the loss of the replicas' disks, no version of the primary was published again.

**Cause.** History that was still being fetched was taken for pruned. So advanced serials counted as taken, for good, and became an order.

**Fix.** A count that lacks such statements is not kept, is made no order, and passes no version over in silence. The next look counts again.

**Cost.** A version can wait for the history.

**Test.** `TestHistoryThatIsStillFetchedIsCountedOnceItHasCome`.
