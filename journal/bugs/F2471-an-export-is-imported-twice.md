# F2471: a copy of an export was imported a second time

**Found by** the author of [the proofs](../proof-that-files-are-the-newest.md), by reasoning.

**How it showed.** In the test world, a witness moved and signed. A copy of the file was then imported into another empty folder, and it signed a rival. The guide's own steps make such a copy.

**Cause.** Every import was taken for the first.

**Fix.** An import puts the record in doubt: the witness sits out if its sample shows that the log has gone on since the export. Those who signed the newest certificate never sit out for this, so moves alone cannot stop the log.

**A wrong guess.** At first the very file that the export wrote was exempt, since an import deletes it. A model testing the fix imported a copy first, and then that file, and got a rival certificate.

That fix makes every move in a running log sit out ([F2480](F2480-a-move-counts-as-a-lost-disk.md)), and both imports still signed in a log that stood still.

**Second fix.** An import signs only once a threshold of its peers keep its [notice](../notices-of-incarnation.md). A second import asks a threshold too, and sits out if it meets the first one's.
The first fix stays, since it may meet none: [F2622](F2622-earlier-releases-leave-no-notice.md).

**Cost.** A move waits for a threshold of its peers, and each of them writes a small file.

**Tests.** `TestASecondImportSitsOut`, `TestAnImportSitsOutInALogThatHasGoneOn`, `TestAnImportWaitsUntilAThresholdHaveItsNoticeOnDisk`, `TestAnImportSignsAtOnceIfTheLogWaitsForIt`.
