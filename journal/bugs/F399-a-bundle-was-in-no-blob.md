# F399: a bundle of batches could be stranded, or stop the log

**How it showed.** A tester of the fixes found both with real processes. After 4 s in which large packets to the witnesses were lost, a bundle and every later batch were still waiting 90 s later.
And when two replicas lost their disks while a statement with a bundle was pending, nothing more was published, not even after a rebuild, though every witness had the bundle.

**Cause.** Replicas know a bundle as its changes, and witnesses only whole. The leader did not serve it by that digest, and a replica that had fetched it whole did not use it.

**Fix.** The leader serves the bundle that it offers. A replica that lacks some of a statement's changes takes the payload whole.

**Cost.** None.

**Tests.** `TestABundleIsPublishedAfterItsSymbolsWereLost` and `TestAStatementsBundleIsTakenFromTheWitnesses` failed before and pass now.
