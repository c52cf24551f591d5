# F2367: a healthy witness said 503 to followers at a long interval

**Found by** a model testing the fixes to the clients.

**How it showed.** With `interval = "8s"` and no fault, every other `/entry/N` got 503 in place of 204.

**Cause.** The fix of [F2201](F2201-a-cut-off-witness-says-keep-waiting.md) took 2.5 s without a statement for being cut off.

**Fix.** A witness says 503 there only once the statement is 3 s overdue, by the median of the last three gaps between stamps.

It looks back over up to eight statements for those, past the short gaps that follow an outage.

**Cost.** A gap that it cannot find counts as 6 s. So a witness that is cut off just then may say 204 for 9 s.

**Still open.** At an interval over 9 s, a healthy witness may say 503 until it holds three statements' certificates in a row. Nothing tells it the interval, and a single gap may be an outage: to trust that would keep followers at a witness that is cut off.

**Tests.** `TestAWitnessKeepsFollowersUntilAStatementIsOverdue` and `TestAWitnessKnowsALongIntervalAfterAnOutage`, which failed before. `TestBugAWitnessDoesNotKnowALongIntervalAtFirst` is expected to fail.
