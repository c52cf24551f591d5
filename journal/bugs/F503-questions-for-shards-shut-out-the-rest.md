# F503: questions for shards shut out all others

**How it showed.** While eleven liars asked a replica on a full link for shards, it answered 22 of an honest witness's 50 plain questions. A jump and a witness of version 5 ask only those.

**Cause.** On a paced link only questions for shards could wait ([F83](F83-witnesses-that-return-on-slow-paths.md)), and none could pass those that waited.

**Fix.** While any question waits, all may join the queue.

**Cost.** Liars can then queue for answers that they hold back. Played with 500 of them, that dropped one packet with the fix and one without.

**Tests.** `TestQuestionsForShardsDoNotShutOutTheRest` fails without the fix.
