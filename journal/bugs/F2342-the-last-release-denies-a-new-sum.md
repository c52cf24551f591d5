# F2342: a replica of the last release denies a change by the sum of its 202

**Found by** a model checking the fixes, in a rolling upgrade.

**How it showed.** An add without a TTL got 202 at an upgraded replica. Once it was published, an old replica said 404 for that sum.

**Cause.** With the fix of F2016 such an add got an early answer, with the sum of the request. The last release knows only the sum in the log.

**Fix.** A change whose TTL was filled in gets no early answer, as before.

**Cost.** None.

**Test.** `TestNoEarlyAnswerNamesASumThatTheLogWillNotHave`.
