# F5400: every replica promised a hand-down that its claimant had dropped

**Found by** seed 87 of `TestBugBusyReplicasAreNeverLate`, once [F5003](F5003-a-served-certificate-is-lost.md)'s fix had changed its story.

**How it showed.** With up to 700 ms of delay at each replica, a leader resigned, and nobody led for 3.2 s.

**Cause.** A standby began a hand-down, and dropped it on a late beat. Both others promised it, but their answers took over the 0.7 s in which it takes one up again. They then waited for their turns.

**Fix.** That limit protects a leader that is still there, so it holds only while the standby hears one.

**Test.** That seed, which failed without the fix.
