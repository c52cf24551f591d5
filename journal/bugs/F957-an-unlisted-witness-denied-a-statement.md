# F957: a witness that the roster does not list denied a statement that was 3 s old

**How it showed.** A tester of the core saw such a 404 in two runs.

**Cause.** A witness is sure of its head for 2.5 s after a fresh one has come, and fresh is up to 5 s old. One that is listed is told of each statement at once. One that is not has to fetch them.

**Fix.** For that one, the 2.5 s count from the head's stamp.

**Cost.** It says 503 more often where it said 404.

**Tests.** `TestAWitnessThatIsNotListedDeniesNothingByAHeadThatIsSecondsOld` failed before.
