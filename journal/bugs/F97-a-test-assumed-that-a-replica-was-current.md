# F97: a test took it for granted that a replica was current

**How it showed.** `TestATamperingCacheGetsNothingThrough` failed once in 15 runs on busy cores.

**Cause.** By reading, since it was seen only once: the test learns from a witness that a change is published, and then starts a resolver behind the tampering cache. If the cache's replica
is still behind, it serves the zone from before the change, in which there is nothing to tamper with, and the resolver rightly takes it.

**Fix.** The test first waits until that replica has the change. Its assertions are the same.

**Cost.** None.

**Tests.** The test itself. The failure was not reproduced.
