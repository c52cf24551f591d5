# F244: a sole replica's old disk never heard those that had been added back

**How it showed.** `old-disk-leads-alone.sh`, with real processes, no cut, and the configuration put back too: two leaders for good, evidence at the witnesses, and a log that stopped.

**Cause.** The disk had the other two in its file of removed names (F7). Only a listed replica could say that they were back, and it listed none.

**Fix.** A replica with no other voter, or no log, takes a removed one for a stranger, and hears it once it has shown the authority's key (F241). One that slept through its removal has that key, and still names its old leader. So a sole leader gives way only to a term after its last change of members (`ledByAnother`).

**Cost.** A removed replica that still has the authority's key is heard there. With that key it could stamp statements anyway.

**Tests.** `TestASoleOldDiskHearsThoseThatWereAddedBack` failed before and passes now. `TestAReplicaThatSleptThroughItsRemovalDoesNotDeposeASoleLeader` fails without the rule on terms. `OLD_CONFIG=1 DEAF=0 old-disk-leads-alone.sh` is the first case, and passes.
