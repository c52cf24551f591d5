# F1165: the cache passes answers that it may not keep to one reader at a time

**How it showed.** Readers of one URL wait for each other if the answer is a 404, a 503 or a run of entries that ends at the head.

**Cause.** nginx's lock holds them for an answer to share, and it has none.

**Still open.** There is no fix yet. A short `proxy_cache_lock_timeout` would send every follower to an origin that is in trouble, and the specification forbids keeping those answers.
[F1253](F1253-a-crowd-queued-for-a-redirection.md)'s cure does not fit them. nginx cannot intercept a 200. After a 503 the origin should be spared the crowd. And anyone can draw a 404 by asking for the next
payload early, which would then send all its readers around the cache. Halden's own follower asks for no run beyond a head that it has seen.

**Tests.** `TestBugReadersOfAnUnfinishedRunWaitForEachOther`, which is expected to fail.
