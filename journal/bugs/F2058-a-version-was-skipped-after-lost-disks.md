# F2058: a version was skipped after lost disks

**Found by** a model testing the connectors.

**How it showed.** An edit by hand, the loss of the replicas' disks, and another edit. The primary's next version was not published, and all was said to be well.

**Cause.** History that was still being fetched was taken for pruned. So advanced serials counted as taken, for good, and became an order.

**Fix.** A count that lacks such statements is not kept, is made no order, and passes no version over in silence. The next look counts again.

**Cost.** A version can wait for the history.

**Test.** `TestHistoryThatIsStillFetchedIsCountedOnceItHasCome`.
