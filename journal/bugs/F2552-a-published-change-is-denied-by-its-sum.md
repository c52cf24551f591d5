# F2552: a published change is denied by the sum of its 202

**Found by** a model checking a record of the core, by reading. It has not been played with processes.

**How it showed.** A binary change had two adds without a type, of which one gave its TTL. It got 202. The next leader dropped a change before it, filled in the other TTL, and published it. A question by the sum then found a different change.

**Cause.** A published change answers to its own sum, and to that with all such TTLs open. This one was sent with neither.

**Fix.** Such a change gets no 202. It waits for its number, like one whose TTL the first leader fills in.

**Cost.** None beyond that wait.

**Test.** `TestNoSumIsGivenThatThePublishedChangeWouldNotAnswer`.
