# F903: after two restores, a change was confirmed by a statement that had another under its key

**How it showed.** A tester of the core had a change committed in a statement that no witness saw, restored the replicas, published another change under that key, and restored the first disks. The first change got 200, and the published one 409 (B28).

**Cause.** A published statement replaced the log's own, and took that one's changes for its own by their keys alone. It is [F193](F193-confirmed-by-another-change.md)'s fault in another place.

**Fix.** They are matched by key and sum. One that has only the key is forgotten.

**Cost.** None. A replica of an earlier build that applies the same entry keeps the wrong sum, as before.

**Tests.** `TestAPublishedStatementDecidesWhichChangeHasAKey` failed before and passes now. So does the tester's case.
