# F2025: a cut-off witness denied statements after the interval was shortened

**Found by** a model that played suspected losses on real processes.

**How it showed.** The interval went from 1 s to 100 ms, and a witness was cut off. It said 404 of confirmed statements.

**Cause.** It went by the pace of the last stamps ([F1100](F1100-a-node-just-cut-off-denies-a-statement.md)).

**Fix.** A node assumes the shortest interval that can be set, 10 ms, and a window of pending statements. The estimate of the pace is gone.

**Cost.** A 404 for one of about the next hundred numbers, or for the next roster, waits for the next statement at a witness, and for the leader's next word at a replica. With an interval of over 2 s a witness mostly says 503 of those.

**Test.** `TestWhatIsDueDoesNotDependOnThePaceSoFar`.

**Still open.** A clock that is behind the leader's by more than 100 ms and a round can still make a cut-off node deny too soon. `TestBugANodeWhoseClockIsBehindDeniesWhatIsDue` shows it.
