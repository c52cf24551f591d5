# F2205: thousands of readers of tiles stalled the log

**Found by** a model that checked a record of clients' requests.

**How it showed.** 8,000 readers of `/tile/entries` stopped a sole replica's log for 4 to 8 s, with no fault.

**Cause.** A tile took four times its estimate, and only runs of statements took turns on the readers' cores. So the work piled up before the signing.

**Fix.** Tiles are read in turns too. The longest gap in the same case is now 1.0 s. Consistency proofs take no turn, since every client needs them, and would wait behind the crowd.

**Cost.** Readers of runs and of tiles share one queue.

**Tests.** `TestTilesAreReadInTurns`, which failed before.
