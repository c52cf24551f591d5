# F978: a new leader gave up a large change without having asked for it

**How it showed.** One of 20,000 simulated storms. After the replicas had been apart for eleven minutes, the new leader at once dropped a waiting change that another replica had. It had not been confirmed.

**Cause.** The time for which nobody had offered the change counted from when its entry came into that replica's log.

**Fix.** It counts from when the replica began to lead, at the earliest.

**Cost.** None.

**Tests.** `TestANewLeaderAsksForAChangeBeforeItGivesThatUp` plays that story.
