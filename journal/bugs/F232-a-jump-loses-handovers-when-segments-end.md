# F232: a jump lost its handovers if the head moved meanwhile

**How it showed.** A node with limits took a few statements between two steps of a jump. Afterwards it lacked a handover, or the hashes that prove it.

**Cause.** The fix of F27 stores those ahead of the head, so they are strays (F29) once their segment ends. Pruning deleted them, since it copied only
what was below the floor. And stray hashes were stored again as a single one.

**Fix.** Pruning copies what must stay on either side of the floor, and stray hashes are stored again whole (`ledger/prune.go`, `ledger/record.go`).

**Cost.** About a hundred more looks at the index when a segment is pruned, and some for each handover. No format changes.

**Tests.** `TestAJumpKeepsItsHandoversWhileSegmentsEnd` pauses after each step, and fails without the fix.

**Attack.** Another reader went through the fix, saw its test fail with the rule taken out, and found nothing more.
