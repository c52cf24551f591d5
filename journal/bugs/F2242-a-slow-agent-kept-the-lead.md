# F2242: a leader whose agent could not keep up kept the lead

**Found by** a model testing the operator's tools.

**How it showed.** With 420 ms a signature at the leader and quick agents elsewhere, 24 statements came in 30 s.

**Cause.** An agent counted as sound up to 500 ms, and a statement takes three signatures.

**Fix.** A replica whose signer takes over a third of the interval is cramped, and gives way to one that is not. The first fix called it unable, which stopped a log whose agents were all that slow (`TestBugTheLogResumesAfterARealAgentHasPaused`).

**Cost.** None.

**Tests.** `TestALeaderWhoseSignerCannotKeepUpGivesWay`.
