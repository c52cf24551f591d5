# F832: replicas that could elect nobody did not say so, and one asked for a key that it had

**How it showed.** A tester of the rosters gave every replica an old disk. The log stopped, and no error was logged. One replica's `problem` was that it lacked the authority's new key.

**Cause.** Two disks were from the middle of a replacement, when four replicas voted. The third was from before a rebuild, and so had no vote, and the fourth replica was gone. Two of four elect nobody.
The advice to rebuild came only once every listed replica had answered. The same silence met a survivor between a dead replica and an empty one.
The third's ledger also ended under a key that had since been retired, and any missing key was called the new one.

**Fix** (`lostmajority.go`). After 10 s they name the silent replica, and say to start it, or else to rebuild without it. A replica that has the key of `roster.now` says that it is catching up.

**Cost.** None. The rebuild stays the operator's to order: the silent replica may have the best log, or be running elsewhere.

**Tests.** `TestDisksOfDifferentAgesGoOnByThemselves`, `TestASurvivorBetweenADeadReplicaAndAnEmptyOneGoesOn` and `TestADiskFromBeforeAChangeOfTheKeyAsksForNoKey` fail without the fix. The first two also follow the advice.

**With [one consensus](../one-consensus.md).** Such replicas go on within 5 s, so there is nothing to say.
