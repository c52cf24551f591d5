# F1253: a crowd queued at the cache for a redirection

**How it showed.** Of 200 readers who asked together for a pruned entry, 110 had no answer after 45 s.

**Cause.** A 307 may not be kept. Readers under nginx's lock look again every 500 ms, and one passes each time.

**Fix.** nginx intercepts the 307, notes for a second that there is one, and lets each reader ask for its own. All 200 are then served within 5 s. It notes nothing against `no-store`, so the file reads `Cache-Control` by a map.

**Tests.** `TestReadersDoNotQueueForARedirection` and `TestTheCacheKeepsAnswersForAsLongAsTheySay`.
