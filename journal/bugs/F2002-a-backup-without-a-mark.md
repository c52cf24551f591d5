# F2002: a backup of version 6 passed for the original

**Found by** a model that played suspected losses on real processes.

**How it showed.** Backups that were made under version 6 were unpacked after the upgrade and a boot. The witnesses signed twice.

**Cause.** Files without a mark were trusted, or an upgrade of all would have stopped the log.

**Fix.** They are trusted only if they were born before the newest stamp that they hold, which no copy is. The first start with this release makes the file `identity` anew, so that a backup which is later restored in place fails that test too. See [the proof that files are the newest](../proof-that-files-are-the-newest.md).

**Cost.** A witness of version 5 or 6 sits out once at its upgrade if it has signed nothing since its files were made.

**Test.** `TestABackupFromBeforeTheUpgradeSitsOut`, and "an upgrade" in `TestWhatIsNoRestoreBeginsNoSitOut`.

**Still open.** Files that were overwritten in place from a backup, before this release first ran, keep their times of birth and pass. `TestBugFilesThatWereRestoredInPlaceBeforeTheUpgradeSignTwice` shows it.
