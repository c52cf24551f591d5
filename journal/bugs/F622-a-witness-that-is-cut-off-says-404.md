# F622: a witness that was cut off said 404 of published statements

**How it showed.** In the case of F584, a tester of the operator's tools also got 404 for certificates that had been out for minutes (B22).

**Cause.** A witness denied every number that it had neither heard of nor signed, however long ago its last news was. F20 had mended that for replicas alone.

**Fix.** Once its head has stood still for 2.5 s, a witness says 503 of later statements and rosters. That it hears some peers proves nothing, for they may be cut off with it.
It gives all that it has as before, its head too, since readers and a rebuild need that in an outage.

**Cost.** In an outage, and before a log has begun, witnesses say 503 past their head where they said 404. For up to 2.5 s after it is cut off, a witness can still say 404 of a new statement.

**Tests.** `TestWitnessesThatAreCutOffTogetherDenyNothing`, `TestAWitnessThatIsNotSureGivesAllThatItHasAndDeniesNothing`. Each fails without its half of the fix. Neither sees whether a real node joins the two, so `TestARunningWitnessDeniesNoStatementInAnOutage` does.

**Attack.** A tester woke a paused witness, which said 404 for up to 0.3 s while it read the old certificates that had waited. Only a fresh one is news now: `TestAnOldCertificateThatComesLateIsNoNews` fails without that.
`TestWitnessesThatAreCutOffTogetherDenyNothing` had demanded that a witness be sure of a head 25 s old, which is that fault. It now forbids that, and demands it of the next head.
