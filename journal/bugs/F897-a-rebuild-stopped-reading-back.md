# F897: after a rebuild, a repeat from the last hour was published twice

**How it showed.** A tester of the core and one of the operator's tools each rebuilt the authority, and sent a confirmed change of twenty minutes before again. It was published anew, and undid a later one (D3, D32).
That took 64 MiB of batches since, or witnesses that were silent for 7 s while the leader read the log back.

**Cause.** The leader stopped at 64 MiB, which no guide said. And it took 5 s without a statement to mean that every node had pruned it.

**Fix** (`adopt.go`). Beyond 600 statements it stops only once it has as many changes as any replica remembers. The 5 s count only while a threshold's share of the witnesses answer, and no payload is on its way.

**Cost.** After a rebuild or a restore, the log waits until the leader has fetched up to an hour of batches, however large.

**Tests.** `TestARebuildReadsBackPastLargeBatches` and `TestARebuildDoesNotTakeSilentWitnessesForPrunedOnes` failed before and pass now. So do both of the testers' cases.

**Attack.** With few witnesses to spare and 15% loss, a tester's rebuild waited for minutes, since each poor poll began the 5 s anew. They are now added up (`TestARebuildGivesUpOnPrunedStatementsThoughTheWitnessesComeAndGo`).
Another paused the leader for 8 s at a time, which counted as such a wait, and a repeat was published again. A pause now counts for a second at most (`TestARebuildDoesNotTakeItsOwnPauseForPruning`).
