# F2325: an upgrade on file systems without times of birth stopped the log

**Found by** a model that tried to break the fixes to the witness.

**How it showed.** Every witness sat out. It came with the fix of [F2003](F2003-no-times-of-birth.md), before any release.

**Cause.** The earlier release's mark named no handle, and so passed for a copy.

**Fix.** Such a mark counts as none, and the files are judged [by their age](F2002-a-backup-without-a-mark.md). The last change of `identity`, to which nothing writes, stands in for its birth.

**Cost.** There, a `chown` between the last vote and the upgrade costs a sit-out, and so does a step back to the earlier release across a boot.

**Test.** `TestAnUpgradeWithoutTimesOfBirthBeginsNoSitOutButARestoreDoes`.
