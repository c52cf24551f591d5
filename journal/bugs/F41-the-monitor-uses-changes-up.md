# F41: the monitor used changes up without reporting them

**How it showed.** Two runs for two names with one `--state` passed over each other's statements. And with its output on a full disk, a monitor moved on past a hijack, and no later run told of it.

**Cause.** The stored place did not say which names it was for, and errors in writing were ignored.

**Fix.** The place moves only when its reports have been delivered, and only for a monitor that watches all of its names. Those are in a new file, `monitor-names`, which is checked
under a lock at each start and each move. A run may add names, and then prints their records. The command stops at the first failed write, and syncs its output if that is a file.

**Cost.** To drop a name takes a new folder. The first run on an older folder prints the records once more, and takes the place to be for its own names.

**Tests.** `TestBugMonitorSkipsWhatARunForAnotherNameHasPassed` and the script `monitor-loses-its-report.sh`, the first cases, failed before and pass now.
`TestAChangeIsUsedUpOnlyOnceItsReportIsDelivered` and `TestAMonitorStopsMovingAPlaceThatHasGainedAName` hold the two halves of the rule.

**Attack.** When two first runs overlapped, the names of one could end up beside the place of the other. Whoever stores the place now stores its names
(`TestThePlaceIsForTheNamesOfWhoeverStoredIt`, which failed before).
