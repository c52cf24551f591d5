# F920: a rebuild took a batch that its disk refused for one that every node had pruned

**How it showed.** A reader of [F780](F780-a-replica-with-a-limit-gave-up-the-last-hour.md) rebuilt a replica whose disk took the log, and refused large batches. It did not recognise the changes from the last batch back, so a repeat of one would be published again.
On a slow path the same happened when a batch stalled for 5 s.

**Cause.** The leader waited for each statement to be in its ledger, and after 5 s without progress went on without that and all before it.

**Fix** (`adopt.go`). It then fetches what the ledger lacks without storing it, as it does below its floor. Once some node has given the statement, its payload may stall for 30 s.

**Cost.** If no node has the whole hour, a rebuild waits 10 s in place of 5, and 35 s if one gives a statement and nobody its payload. The ledger goes on fetching the batches that it cannot store, which takes a share of a slow path.

**Tests.** `TestARebuildReadsBackBatchesThatItsDiskRefuses` failed before and passes now, on a fast path and a slow one.
