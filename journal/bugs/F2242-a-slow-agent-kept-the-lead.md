# F2242: a leader whose agent could not keep up kept the lead

**Found by** a model testing the operator's tools.

**How it showed.** With 420 ms a signature at the leader and quick agents elsewhere, 24 statements came in 30 s.

**Cause.** An agent counted as sound up to 500 ms, and a statement takes three signatures.

**Fix.** The bound is a third of the interval, between 333 and 500 ms.

**Cost.** The log is not handed over to a key in such an agent.

**Tests.** `TestALeaderWhoseSignerCannotKeepUpGivesWay`.
