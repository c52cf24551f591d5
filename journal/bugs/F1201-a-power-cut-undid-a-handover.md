# F1201: after a power cut, the replicas waited for a roster that had retired

**How it showed.** The retired witnesses were stopped, and the replicas' power was cut, within 100 ms of a handover in which nobody stayed. The next leader asked the retired roster what was pending, and the log stood still.
That happened in 6 of 8 simulated runs, and in 5 of 8 at a1858023. From 900 ms on it happened in none.

**Cause.** The ledger is not synced for each statement, since the replicated log and the witnesses can give it back. But for a handover the leader needs the old witnesses for that, whose operators have been told that they are done.

**Fix.** A replica syncs its ledger in the step in which it passes a handover. That is one sync for each handover.
Until some running replica has passed it, the old roster is still in office, and the log needs a threshold of it as ever.

**Test.** `TestTheLogGoesOnAfterAPowerCutAtTheInstantOfAHandover` fails without the fix.
