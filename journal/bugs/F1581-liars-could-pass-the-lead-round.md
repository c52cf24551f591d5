# F1581: a few quick answers made a leader on slow paths resign

**How it showed.** In `failover-after-a-lodging-on-slow-paths` with 200 witnesses, 5 seeds of 48 had a tick of over 4 s. In the one that was traced, two replicas passed the lead back and forth, each saying that the other was much nearer to the witnesses.

**Cause.** A replica's distance was the time to the 7th answer of a poll of 21. With a quarter of quick liars and the rest slow, that is a liar's answer in one poll of four. A poll that did not get so far also left the last figure standing.

**Fix.** It is the time to the 11th answer, and is unknown after a poll that had fewer. None of the 48 then takes 4 s.

That found a slow leader of two later, and `TestReplicasOnPoorLinks` failed: of 40 seeds with 20 witnesses 6 were late, and 9 with the next changes, where 2 had been. So a roster that is polled whole keeps the 7th answer, which its five liars cannot give (4 of 40).
And a leader whose statement is overdue polls again after 300 ms if its last poll was quick, since a poll just before the onset had cost a second (2 of 40).

**Tests.** `TestOnlyMostOfAPollSayHowNearAReplicaIs`.

**Found beside it.** A leader's last beat and its resignation can have one stamp, and change places on the way. The heir then gave up its hand-down, and the log stood for 4.4 s in 1 seed of 600 of `TestBugBusyReplicasAreNeverLate`'s workload. At one stamp the resignation now counts as the later.
One seed of those 600 still has a gap of 4.6 s, which we did not trace.
