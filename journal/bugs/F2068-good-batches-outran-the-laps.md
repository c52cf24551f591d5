# F2068: five good batches filled disks of the documented size

**Found by** a model testing the nodes' storage.

**How it showed.** Five batches in a row, each of which edited a third of a 75 MiB zone, took the witnesses' pages to 328 MiB. Every save then failed, and the log stopped.

**Cause.** Spilled pages made no save due, so several zones gathered before a lap began. The lap then copied the whole zone, also the pages that the last batch had just written.

**Fix.** A snapshot that has spilled is saved at once. A lap begins at one and a half times the zone, spares the files that the last save has brought, and moves as much as that has adopted.
After a batch it therefore has little to copy, and ends in one save. If the disk refuses a lap, the save goes on without it, and the lap rests for 16 statements.

**Cost.** Laps come two to three times as often as when they began at twice the zone plus 64 MiB. That much is needed for the old files, a lap's copy and a trial to fit into four times the zone.

**Tests.** `TestBatchesInARowFitFourTimesTheZone` and `TestALapWithoutRoomHoldsUpNoSave`.
