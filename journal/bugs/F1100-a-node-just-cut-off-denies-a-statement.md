# F1100: a node that had just been cut off denied a confirmed statement

**How it showed.** A replica and a witness were cut off, a change got its receipt, and both said 404 of that statement.

**Cause.** [F20](F20-a-cut-off-replica-answers-as-if-current.md) and [F622](F622-a-witness-that-is-cut-off-says-404.md) gave each node a lease of 2 or 2.5 s, and the log moves within that.

**Fix** (since replaced by that of [F2025](F2025-a-denial-after-a-shorter-interval.md)). No statement is stamped before its tick. So the last nine stamps say which numbers may exist by now. A request for one of those waits for the statement,
for a stamp from after the request, or on a replica for the leader's next word, and otherwise gets 503. Any later number gets 404 at once, as before.

**Weighed.** To wait for news before every 404 needs no interval, but makes each take a second. To go by the head's stamp alone is wrong after an outage, when eight statements are published together.

**Cost.** A request for the next number can wait for its round, and then gets 200. The rule rests on the node's clock: one that is behind the leader's by more than 100 ms and a round has only its lease, as has any node for one window after the interval is shortened.

**Tests.** `denial_test.go`, on every route that takes a number.
