# F5092: an archive with a damaged state stores the log twice, or never serves again

**Found by** a model testing the operator's tools, in 0.8.0.

**How it shows.** One bit of `ledger.state` is flipped in an archive with over 64 MiB of history. It fetches the whole log again, and appends a second copy. If its servers have pruned the log and redirect to this archive, it never serves again, though its history files are whole.

**Cause.** A ledger does not scan more than 64 MiB of history, since a witness does better to jump to the head. An archive cannot jump.

**Fix.** An archive without a usable state reads all of its history, whatever the size (`ledger/rebuild.go`). It lists the records in the index, one file at a time, and then replays them from the first statement.
It goes on past a damaged record, since one that was mended long ago leaves its bytes where they were. It changes no record, so after a crash it just begins again.

**Considered.** Lifting the limit on the scan of a start. That holds the place of every record in memory, and cuts history off at the first damage.

**Cost.** The archive serves nothing until it has read everything. Replicas and witnesses still jump, since the log may be waiting for them.

**Tests.** `TestALedgerThatCannotJumpRebuildsItsState`, `TestARebuildGoesOnPastDamage` and `TestAnArchiveWithADamagedStateNeedsNoServer`. The stories `an-archive-with-a-damaged-state-stores-the-log-twice` and `an-archive-with-a-damaged-state-never-serves-again` showed it.
