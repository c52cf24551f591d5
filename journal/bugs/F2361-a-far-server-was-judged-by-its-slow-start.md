# F2361: a far server was judged by its slow start

**Found by** a model trying to break the clients' fixes.

**How it showed.** A server at 150 KB/s held a snapshot up, though another had 3 MB/s.

**Cause.** The first fix of F2301 judged a latecomer by its first second, and did not try it again.

**Fix.** A trial lasts until the latecomer no longer speeds up.

**Cost.** None.

**Test.** `TestAFarServerIsNotJudgedByItsSlowStart`.
