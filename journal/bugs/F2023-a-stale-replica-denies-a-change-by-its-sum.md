# F2023: a cut-off replica denies a confirmed change by its sum

**Found by** a model testing the authority.

**How it showed.** A deposed leader had an unpublished change under the key, and said 404 for the sum of the confirmed one.

**Cause.** It answered that another change had the key before it had caught up.

**Fix.** Only a published change settles that at once. A waiting one counts after the replica has caught up, and has let go of what earlier leaders took.

**Cost.** None.

**Test.** `TestAReplicaDeniesNoSumBeforeItHasCaughtUp`.
