# F2492: a whole zone got 429 in its own turn

**Found by** a reading of the replica, and played by the fix's author.

**How it showed.** Other changes waited for a whole zone's turn, and 64 of them were batches with the same token. The zone was told to wait for those.

**Cause.** A token's limit on batches counted those that the turn held back.

**Fix.** At each replica, one whole zone at a time is measured only against what the leader has taken.

**Cost.** A replica may hold one more batch.

**Test.** `TestBatchesThatWaitForAWholeZoneDoNotKeepItOut`.
