# F2805: a leader that outlasted a thief reported nothing, and took no approval

**Found by** [the check of the promises](../the-whole-check-with-cheaper-approvals.md), once, in `siege`. A test written from that run showed the rest.

**How it showed.** A thief of the key outbid every claim, but a replica led already, and kept the lead through 46 failed renewals. Its status named no problem. In the test, once a standby had restarted, as it must to get the next key, no operator could approve the new roster.

**Cause.** Only replicas without a leader are besieged. Otherwise an approval waits for a check of the lead, which takes the witnesses, or all the processes that ran when they last gave one.

**Fix.** `considerSurrender` in `petition.go`. A leader that has seen 16 ballots and published nothing for 5 s says that its claims are outbid. If it has the next key and cannot get a check, it steps down, and the siege begins.

**Cost.** From then until the key has changed, the replicas take only orders about the roster.

**Test.** `TestTheKeyChangesWhileALeaderOutlastsAThief`.
