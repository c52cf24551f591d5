# F2002: a backup of version 6 passed for the original

**Found by** a model that played suspected losses on real processes.

**How it showed.** Backups that were made under version 6 were unpacked after the upgrade and a boot. The witnesses signed twice.

**Cause.** Files without a mark were trusted, or an upgrade of all would have stopped the log.

**Fix.** They are trusted only if they were born before the newest stamp that they hold, which no copy is. The first start with this release makes the file `identity` anew, so that a backup which is later restored in place fails that test too. See [the proof that files are the newest](../proof-that-files-are-the-newest.md).

**Cost.** A witness of version 5 or 6 sits out once at its upgrade if it has signed nothing since its files were made.

**Test.** `TestABackupFromBeforeTheUpgradeSitsOut`, and "an upgrade" in `TestWhatIsNoRestoreBeginsNoSitOut`.

**Files that were restored in place before the upgrade** keep their times of birth, and passed at first. But a restore changes the inode, which no tool can undo. So `identity` must not have changed since the newest stamp, nor the record but by a write of its own.
A `chown -R` between the last signature and the upgrade looks the same, and costs that witness one sit-out, which can stop the log ([F2479](F2479-hard-links-before-an-upgrade.md)). `TestFilesThatWereRestoredInPlaceBeforeTheUpgradeSitOut` plays four ways to restore.

A model testing that fix overwrote only the record, and kept no times. That looks like a write of the record's own, as at a restart. So after a write over 5 s later than the newest stamp, the witness sits out if the log has gone on (`TestARestoreWithoutTimesBeforeTheUpgradeSitsOutInALogThatHasGoneOn`).

**A further attempt.** A sit-out after any such late write was built, and played with processes. The tester's restore by `rsync -rc --inplace` then signed nothing twice. But four witnesses of version 5 that were restarted 7 s into an outage, and then upgraded, all sat out, and the log stood still. It was not kept.
A start of version 5 was seen to write the record's two files and nothing else, just as a copy of those does. A late write to the ledger would give most other restores away, but catching up in an outage makes one too. That was not built.

**Ended** by [Old programs go](../old-programs-go.md). Until then such a restore passed if no sampled peer knew of a certificate past the backup. Now no rule looks at the times of inodes, and every folder without a mark sits out unless its operator declares it the newest. `TestFilesWithoutAMarkOrAnOwnerSitOut` has taken the place of the tests of times.
