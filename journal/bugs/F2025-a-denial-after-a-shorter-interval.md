# F2025: a cut-off witness denied statements after the interval was shortened

**Found by** a model that played suspected losses on real processes.

**How it showed.** The interval went from 1 s to 100 ms, and a witness was cut off. It said 404 of confirmed statements.

**Cause.** It went by the pace of the last stamps ([F1100](F1100-a-node-just-cut-off-denies-a-statement.md)).

**First fix.** A node assumed the shortest interval that can be set, 10 ms. That still went by its clock, and one that was 3 s behind denied what was due.

**Fix.** No clock has a part. A replica denies a number only on a word of its leader that dates from after the request. It looks at that word before it looks at its ledger. A witness denies none, as an archive never did.

**Weighed.** A witness could deny once the next statement has come. But a witness that was paused finds old statements waiting, and only its clock could tell those from news. To ask a replica on a reader's behalf would let strangers load the replicas through 2,000 doors.

**Cost.** A replica's 404 for any number, however high, waits for the leader's next check, which comes about once a second. A witness says 503 where it said 404.
A client of 2b0540e1 that has another log's roster, and asks only witnesses, still fails, but no longer advises checking the roster.

**Tests.** `TestNoNumberIsDeniedWithoutNews` and `TestAWitnessTakesNoStatementForProofThatItIsTheLast` fail without the fix.
