# F2471: a copy of an export was imported a second time

**Found by** the author of [the proofs](../proof-that-files-are-the-newest.md), by reasoning.

**How it showed.** In the test world, a witness moved and signed. A copy of the file was then imported into another empty folder, and it signed a rival. The guide's own steps make such a copy.

**Cause.** Every import was taken for the first.

**Fix.** An import puts the record in doubt: the witness sits out if its sample shows that the log has gone on since the export. Those who signed the newest certificate never sit out for this, so moves alone cannot stop the log.

**A wrong guess.** At first the very file that the export wrote was exempt, since an import deletes it. A model testing the fix imported a copy first, and then that file, and got a rival certificate.

**Cost.** A move in a log that goes on meanwhile now costs a sit-out of about 35 s, and for that long counts as a lost disk does for [F78](F78-sit-outs-stop-the-log.md). Among four witnesses, a move and one lost disk together stop the log until an operator acts. That is [F2480](F2480-a-move-counts-as-a-lost-disk.md).
Two empty machines that are given the same bytes cannot tell which is first, so only a request from the new machine, before the export, could spare that.

**Tests.** `TestAnImportSitsOutInALogThatHasGoneOn`, `TestAnImportSignsAtOnceIfTheLogWaitsForIt`.

**Still open.** If no sampled peer knows that the log has moved since the export, both imports sign. To sit out then too would stop for good any log that needs the witness which moves. `TestBugASecondImportSignsTwiceInALogThatStandsStill` shows it.
