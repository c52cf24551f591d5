# F977: a takeover can drop waiting changes, though no disk was lost

**How it showed.** Three of 20,000 simulated storms, with the seeds 207336, 208891 and 215562. In each, after several elections among replicas that were cut off, a leader took over a statement that only the witnesses remembered, and some changes that had been waiting were never published. None had been confirmed.

**Cause.** From the logs and the code: where a leader cannot show that the waiting changes were judged with that statement's, it drops them (`couldHaveIssued` in `adopt.go`). That is the safe side. Why it could not show that in these storms has not been traced, and no fix has been tried.

**The end.** The cause: the log named the one leader that had all waiting changes, and that was void once another leader had taken one. That record went. After a draft that was never stamped, the waiting changes are judged again on the zone that it leaves, and only those that the gate would now refuse are dropped (`authority/retrial.go`).
A difference from one zone must not be applied to another, and the log did not say which changes those are. A new field would have stopped replicas of a1858023, so the mark takes the place of the token, for which the log has no use.

A stamped statement that the log lacks still drops the backlog. That takes a lost or old disk, and a refusal may have been told since.

A marked storm passed by chance once messages grew by a byte, so a seed is no test of this. `TestWaitingChangesAreJudgedAgainAfterADraftOfAnotherLeader` plays the story.
