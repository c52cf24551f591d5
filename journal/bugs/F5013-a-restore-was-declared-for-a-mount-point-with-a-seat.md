# F5013: a restore was declared for an empty mount point that had been given a seat

**Found by** CI, as a test that failed now and then, and traced by a model reading the checks. Release 0.8.0 has it.

**How it showed.** A witness started while its data's disk was not mounted, and ran for five seconds without signing. `halden witness restored` then said "Declared", where [F2623](F2623-a-restore-is-declared-for-an-empty-mount-point.md) promises a refusal.
If the note `data.restored` could not be written, the command hid that too.

**Cause.** The command guessed from the record whether to declare at all. A seat ends `SittingOut` and sets `Barred`, so the record no longer looked like that of an empty folder.

**Fix.** The command always declares, and always writes the note. It then fails, and names the mount, if the note was not written, or if the record has signed nothing since its sit-out. So a wrong guess can now cost only a needless message.
To widen the refusal alone was not chosen: a true backup from the end of a sit-out looks the same, and needs the declaration.

**Cost.** The command now exits with 1, after it has declared, if its user cannot write beside the data folder, or for a backup that was made during a sit-out.

**Tests.** `TestAFolderIsBlankUntilItsSitOutHasEnded`, `TestARestoreIsNotDeclaredForAnEmptyMountPoint` and `TestARestoreWhoseNoteCannotBeWrittenFails`.
The second used to race the seat. It now holds the log still, and the first has the seat.
