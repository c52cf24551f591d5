# F2367: a healthy witness said 503 to followers at a long interval

**Found by** a model testing the fixes to the clients.

**How it showed.** With `interval = "8s"` and no fault, every other `/entry/N` got 503 in place of 204.

**Cause.** The fix of [F2201](F2201-a-cut-off-witness-says-keep-waiting.md) took 2.5 s without a statement for being cut off.

**Fix.** A witness says 503 there only once the statement is 3 s overdue, by the median of the last three gaps between stamps.

**Cost.** A gap in a burst, or one whose certificates it lacks, counts as 6 s. So a witness that is cut off just then may say 204 for 9 s. And at an interval over 9 s, a healthy one may say 503 for two statements after a start or an outage.

**Tests.** `TestAWitnessKeepsFollowersUntilAStatementIsOverdue`, which failed before.
