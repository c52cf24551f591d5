# F2066: a faulty replica's approval or plan made the others panic

**Found by** a model reviewing the design.

**How it showed.** After an approval with the index 99, every replica panicked when it was asked for the proposal. A plan with a segment beyond its changes did the same to a successor.

**Cause.** Only the replica that was given an approval checked it, and nobody checked a plan.

**Fix.** The leader checks the index and the signature of each approval that is passed on. Plans are checked as they come from a peer or the journal, and the names of replicas as orders are decoded. Whole orders do not say how large their roster is, so the one use of an index in them is bounded.

**Cost.** The leader verifies one more signature for each approval that a standby was given.

**Tests.** `TestTheLeaderChecksAnApprovalThatAReplicaPassesOn`, `TestAPlanWithASegmentBeyondItsChangesIsIgnored`.
