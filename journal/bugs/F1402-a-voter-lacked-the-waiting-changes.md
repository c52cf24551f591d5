# F1402: a replica was shown as a voter before it had the waiting changes

**How it showed.** In the simulator, before one consensus was released. Three disks were replaced as the guide says, each once the last replica was a voter. A waiting change of 42 MB was lost, as in [F9](F9-replacing-disks-loses-large-changes.md). It had not been confirmed.

**Cause.** Any process of the set counted as a voter, and a renewal takes less time than the copy.

**Fix.** Keepalives say whether a replica lacks waiting changes, and such a one is no voter.

**Tests.** `TestBugALargeChangeOutlastsTheReplacementOfOneDiskAtATime` failed before and passes now.
