# F1441: one consensus forgot keys too soon

**How it showed.** In the tests of the earlier authority, before one consensus was released. A change that was sent again after twelve minutes was published again.

**Cause.** The new index of keys had 600 statements, and the manual promises 65,536 changes. It also never looked again at statements that it had once taken for pruned.

**Fix.** A key goes only when it is old and 65,536 later changes are published. A replica that starts reads back an hour, and goes on looking in its ledger for what nobody gave it.

**Cost.** Raft's state kept the 65,536 keys through a restart, however old. Now a restart keeps those of the last hour.

**Tests.** `TestARebuildReadsBackPastLargeBatches` and `TestKeysThatARebuildHasReadLateOutlastARestart` failed before and pass now.
