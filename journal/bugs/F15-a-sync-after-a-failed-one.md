# F15: a sync after a failed one confirmed history that was gone

**How it showed.** On XFS, with a device that refused writes for a moment, a ledger that had been synced at statement 200 opened at 15. A witness said
that it held a certificate, dropped its votes, and had neither.

**Cause.** After a failed sync Linux takes the pages for clean, and may drop them. The ledger read them back and wrote them again, unchecked, and so
made zeros durable. `disk.Memory` never dropped a page.

**Fix.** Every record stays in memory until a sync has covered it. After a failure it is written again from there, and read from there if the file
lacks it (`ledger/sync.go`). That includes the records that opening finds after the saved state, since the process before may have seen a sync fail.
The signing record, the Raft log and the blob store already wrote again from memory. `disk.Memory` has the fault `Dropped`, `DropPages` and `OnRead`,
and in the simulator every other write that is lost drops pages.

**Cost.** Memory for the history since the last sync. A save is due after 8 to 16 MB, or up to half the zone's size if that is more, and most of it is
changes that the node holds anyway. While syncs fail, the ledger refuses writes beyond 8 MB. No format changes.

**Tests.** `TestBugASyncAfterAFailedOneConfirmsWhatIsGone`, `TestCrashAtEveryWriteWithDroppedPages`, `TestErrorsAreNotDamage` and
`TestADiskThatCannotSyncDoesNotFillTheMemory` fail without the fix. `TestLogSurvivesDroppedPages` shows that the log under the record and Raft was
sound. On XFS, `failed-sync.sh` now opens at 200.

**Attack.** A second reader followed the records that stay in memory through syncs, restarts and the index, and found nothing. Without the writing
again, three of the tests fail.
