# F2367: a healthy witness said 503 to followers at a long interval

**Found by** a model testing the fixes to the clients.

**How it showed.** With `interval = "8s"` and no fault, every other `/entry/N` got 503 in place of 204.

**Cause.** The fix of [F2201](F2201-a-cut-off-witness-says-keep-waiting.md) took 2.5 s without a statement for being cut off.

**A first fix** had the witness say 503 only once the statement was 3 s overdue, by the median of the last three gaps between stamps. At an interval over 9 s it still said 503 until it held three certificates in a row.
A single gap may be an outage, so no guess could do better.

**Fix.** Each replica names its interval in the answer to a witness's hello, and the guess is deleted. A witness asks for that answer at its start, and whenever the log has been silent for 2.5 s.

**Cost.** Up to ten bytes in that answer, and none at the default of a second. A replica of cb358474 names no interval, which reads as that default.
The first form named the default too, in five bytes. The slowest tick of `TestBugDetoursMakeTicksLate` then went from 2,952 to 3,145 ms. That test has no margin: without any of this, seeds 2, 3 and 4 gave 3,040, 3,026 and 2,964 ms.

**Tests.** `TestAWitnessKeepsFollowersUntilAStatementIsOverdue`, `TestAWitnessIsToldTheInterval`, and with real processes `TestAWitnessKeepsFollowersAtALongInterval`.
