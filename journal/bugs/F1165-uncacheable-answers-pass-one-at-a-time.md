# F1165: the cache passes answers that it may not keep to one reader at a time

**How it showed.** Readers of one URL wait for each other if the answer is a 404, a 503, a 307 or a run of entries that ends at the head.

**Cause.** nginx's lock holds them for an answer to share, and it has none.

**Fix.** None yet. A short `proxy_cache_lock_timeout` would send every follower to an origin that is in trouble, and the specification forbids keeping those answers.

**Tests.** `TestBugReadersOfAnUnfinishedRunWaitForEachOther`, which is expected to fail.
