# F2480: a witness that moves in a running log sits out

**Found by** a model that tried to break the fix of [F2471](F2471-an-export-is-imported-twice.md). The bug came with that fix. In release 2b0540e1 a witness signs at once after an import, as that release promises.

**How it showed.** On real processes, one of four witnesses moved by the guide. Another lost its disk 5 s later. Both sat out, and the log stood still. With a restart in place of the move, it went on.

**Cause.** An import cannot tell whether its file was imported before. So the witness sits out, for about 35 s, if the log has gone on since the export. Only new certificates end a sit-out ([F78](F78-sit-outs-stop-the-log.md)).

**What was tried.** To trust the very file that the export wrote gave a rival certificate: see F2471, whose fix stays because a second signature is worse than a halt.
An export that answers a request from the new machine could be imported only there. That changes the steps of a move, and was not built.

[Notices](../notices-of-incarnation.md) were then built, and spared an import its sit-out once a threshold kept its notice. The marked test passed. But a model testing that fix got rival certificates in two ways, and it was taken back ([F2626](F2626-notices-spared-a-second-import.md)).
A stricter form was only reasoned out: one peer more, each of which has run without a break, and under one roster, since 15 s before the export. It would still sit out after restarts and handovers, and in the marked test.

**Still open.** A move in a running log costs a sit-out. If the rest cease to be a threshold meanwhile, the log stands still until they return, or operators [end the sit-outs](../../docs/witness.md#in-an-outage).
`TestBugAMoveAndALostDiskStopTheLog` shows it, and `TestTheLogOutlastsARestartAndALostDisk` is its control. `TestAWitnessMovesInARunningLogAndSignsAgain` bounds what a move alone costs, and the check `move-in-a-running-log` is broken by it.
