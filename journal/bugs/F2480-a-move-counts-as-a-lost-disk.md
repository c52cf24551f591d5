# F2480: a witness that moves in a running log sits out

**Found by** a model that tried to break the fix of [F2471](F2471-an-export-is-imported-twice.md). The bug came with that fix. In release 2b0540e1 a witness signs at once after an import, as that release promises.

**How it showed.** On real processes, one of four witnesses moved by the guide. Another lost its disk 5 s later. Both sat out, and the log stood still. With a restart in place of the move, it went on.

**Cause.** An import cannot tell whether its file was imported before. So the witness sits out, for about 35 s, if the log has gone on since the export. Only new certificates end a sit-out ([F78](F78-sit-outs-stop-the-log.md)).

**What was tried.** To trust the very file that the export wrote gave a rival certificate: see F2471, whose fix stays because a second signature is worse than a halt.
An export that answers a request from the new machine could be imported only there. That changes the steps of a move, and was not built.

**Fix.** The peers tell a first import from a second, by its [notice](../notices-of-incarnation.md). So the first signs once a threshold keep that, and does not sit out.
With an export or too many peers of an earlier release it still does: [F2622](F2622-earlier-releases-leave-no-notice.md).

**Tests.** `TestTheLogOutlastsAMoveAndALostDisk`, `TestAnImportSignsAtOnceInALogThatHasGoneOn`, and with processes `TestAWitnessMovesInARunningLogAndSignsAgain`.
