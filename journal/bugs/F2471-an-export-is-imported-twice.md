# F2471: a copy of an export was imported a second time

**Found by** the author of [the proofs](../proof-that-files-are-the-newest.md), by reasoning.

**How it showed.** In the test world, a witness moved and signed. A copy of the file was then imported into another empty folder, and it signed a rival. The guide's own steps make such a copy.

**Cause.** Every import was taken for the first.

**Fix.** An export names the identity of the file that it is written to, and an import deletes that file. So that very file is proof. Any copy puts the record in doubt: the witness sits out if its sample shows that the log has gone on since the export.
Those who signed the newest certificate never sit out for this, so moves alone cannot stop the log.

**Cost.** A move to another machine, in a log that goes on meanwhile, now costs a sit-out of about 35 s. Two empty machines that are given the same bytes cannot tell which is first, so only a request from the new machine, before the export, could spare that.

**Tests.** `TestACopyOfAnExportSitsOutInALogThatHasGoneOn`, `TestACopyOfAnExportSignsAtOnceIfTheLogWaitsForIt`.

**Still open.** If the log has not moved since the export, both imports sign. To sit out then too would stop for good any log that needs the witness which moves. `TestBugASecondImportSignsTwiceInALogThatStandsStill` shows it.
