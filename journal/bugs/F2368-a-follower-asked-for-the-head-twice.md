# F2368: a follower asked a slow server for its head twice

**Found by** the tests on 32-bit builds.

**How it showed.** A follower made five requests where four will do.

**Cause.** The fix of F2045 reminded a server after one hedge, and not after 2 s.

**Fix.** No server is reminded in the first 2 s.

**Cost.** None.

**Test.** `TestCatchingUpTakesFewRequests`, without cgo.
