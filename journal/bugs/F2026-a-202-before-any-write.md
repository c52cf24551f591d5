# F2026: a change got 202 before any standby had written it

**Found by** a model reviewing the design, and shown with processes by one testing the authority.

**How it showed.** The standbys' disks were full, and both stalled for 120 ms. A change got 202, and after a restart both said 404.

**Cause.** A standby called its feed saved whenever no write was running. The driver delivers a burst before it wakes the machine, so a beat behind a change was answered while the write was only queued.

**Fix.** That inference is deleted. A standby reports the bookmark of its last write that worked.

**Cost.** None.

**Tests.** `TestAStandbyAnswersABurstWithOnlyWhatItHasWritten`.
