# F2111: the margin counted witnesses of version 6

**Found by.** A model that tested the operators' tools.

**How it showed.** The margin was +3, and the log stopped with the loss of one witness.

**Cause.** Witnesses of version 6 sign but keep no drafts, and a statement needs a threshold for both.

**Fix.** The margin leaves them out.

**Test.** `TestTheMarginCountsOnlyWitnessesThatKeepDrafts`.
