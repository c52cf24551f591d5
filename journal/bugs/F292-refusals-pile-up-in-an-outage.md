# F292: refusals pile up in a replica's memory for as long as an outage lasts

**How it showed.** With the witnesses away, 300,000 wrong changes were sent in three minutes, and the replica remembered 299,901 refusals. It forgets none by age either.

**Cause.** Since F191 a refusal is kept for 60 statements beyond the limits of ten minutes and 65,536. In an outage there are no statements, and the gate goes on refusing.

**Fix.** No refusal is made in an outage: see [F290](F290-a-refusal-is-told-late-after-an-outage.md). The leader only notes a bounded number of such changes, so that their repeats do not keep its gate busy.

**Cost.** Wrong changes wait at their replica in an outage, like good ones, and count towards its limit.

**Tests.** `TestBugRefusalsDoNotPileUpThroughAnOutage` fails without the fix.

**Attack.** A second reader saw the test fail without the fix. Renewed refusals now pass the gate too, and so are withheld in an outage like any other.
