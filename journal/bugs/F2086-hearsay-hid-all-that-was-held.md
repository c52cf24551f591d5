# F2086: a replica that was behind served nothing in an outage

**Found by** a model testing evidence and changes of the key.

**How it showed.** A standby that had missed three ticks was started in an outage. It said 503 even for the first roster.

**Cause.** It took a later head from the few witnesses that ran. Too few could hold that, and a replica served either all of its ledger or none.

**Fix.** A stranded replica serves by number up to the last statement that it knows to be held. It also has its head held while it does not claim, which the scripts of F2095 and F2097 needed.

**Cost.** None. After a restart, and without witnesses, it serves up to the head of its last plan, which may be one statement behind its ledger.

**Tests.** `TestAReplicaThatWasBehindServesWhatItHeldInAnOutage`, `TestAReplicaThatDoesNotClaimHasItsHeadHeld`, `TestAStrandedReplicaServesNothingBeyondWhatIsHeld`.
