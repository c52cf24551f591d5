# F1793: every retry of a small fetch went to the same source

**How it showed.** In the storm of writes with seed 965163, a new leader took no change for 30 s, and then dropped two that had been waiting. Four replicas had offered it the same backlog, and the first of them had been removed. No release had it.

**Cause.** A retry frees the chunk, and the first source was then asked for it again. Retries come every 300 ms, and the fetcher itself turns to another source only after 400.
The fix of [F1791](F1791-an-heir-waits-for-a-lossy-replica.md) brought it out, by asking for all backlogs at once. A small stored change, and the orders, are fetched the same way.

**Fix.** A source that was silent goes to the end of the list.

**Tests.** `TestRetriesGoToEachSourceInTurn` fails without the fix.
