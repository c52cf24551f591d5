# F2900: a restore that lacked its signing record could not be declared

**Found by** five scripts of earlier bugs, which could no longer be played. It came with the fix of [F2623](F2623-a-restore-is-declared-for-an-empty-mount-point.md).

**How it showed.** A folder had the witness's log and promise, and no signing record. `halden witness restored` exited with 1 and spoke of a disk that is not mounted. Release 2b0540e1 accepts it.

**Cause.** Any folder without a readable record counted as an empty mount point.

**Fix.** One that has a promise or a log does not: only a witness's own folder has those without a record.

**Cost.** None is known.

**Test.** `TestARestoreIsDeclaredForAFolderThatHasLostItsRecord`, which failed before.
