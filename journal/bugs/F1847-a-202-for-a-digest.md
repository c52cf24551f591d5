# F1847: a 202 for a digest

**How it showed.** By reading, while a change to the storms' check was judged. In a test, a batch then got a 202 while only the leader had it. The leader died, and the batch was dropped though no disk was lost. It had not been confirmed.

**Cause.** A 202 took most replicas' word that they had stored the feed, which has only a batch's digest. The batch itself had to be only at most of the replicas that were in touch when it was taken.

**Fix.** The leader counts the feed as secured only up to the first batch that most of the listed replicas lack. A replica whose disk refuses the batch still counts, since it has it in memory.

**Cost.** Changes behind such a batch get no 202 either, until it is copied or published. They are published as before.

**Tests.** `TestABatchIsSaidToWaitOnlyOnceMostHaveAllOfIt` fails without the fix. The storms notice such a 202 only if the batch is then lost.
