# F1780: an old change could undo one that had passed an inherited batch

**How it showed.** By reading the fix of [F1701](F1701-an-inherited-batch-holds-up-every-change.md), and then in a test. A new leader inherited a batch, but not a change whose holders were away. A later change to the same name passed the batch and was confirmed. The holders came back, and the leader died before it had judged the batch. Its successor inherited the old change, and published it last. No release had this.

**Cause.** A plan names the earlier feeds until its leader has judged all that it inherited, so that a second fail-over loses nothing. That was safe only while no new change was taken meanwhile.

**Fix** (`passing.go`). Once a change has passed, each plan lists the changes that wait. Of earlier feeds a successor inherits only those, and its own plans carry the list on. The list holds 4,096, so more than that can be dropped by a third fail-over in a row. None of them is confirmed.

Two simpler rules were weighed on paper. To forget the earlier feeds at the first passing change would lose the batch at the next fail-over. To inherit only from the replicas that the leader had heard would lose a change that it shared with one that was away.

**Test.** `TestAChangeThatALeaderDidNotInheritUndoesNoLaterOne` failed before. It also fails if the list is empty, since the batch is then lost.

**Since then** no change passes what a leader has inherited, and that file is gone. The test stays, in a form that holds with passing or without. `TestBugASmallChangePassesAnInheritedBatch` fails CI if a change passes again.
