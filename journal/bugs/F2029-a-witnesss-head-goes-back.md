# F2029: a witness's head went back after a kill on full disks

**Found by** a model testing the nodes' storage.

**How it showed.** All disks were full. A witness gave 18 as its head, was killed, and then gave 10.

**Cause.** Readers got the head that the ledger had in memory, written or not. A power cut did the same on a sound disk, since the ledger was synced only now and then.

**Fix.** A witness gives an answer that depends on its head only once the ledger is synced, and otherwise says 503. `/checkpoint` then gives the last certificate that is on disk. The reader's request makes the sync, so no round waits for it. Statements and certificates are still given by number.

**Cost.** One more sync for each statement, at a witness that has readers. A witness with a full disk answers no lookup.

**Test.** `TestNoCrashTakesBackAHeadThatWasGiven`.
