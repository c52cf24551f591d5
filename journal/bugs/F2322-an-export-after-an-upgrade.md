# F2322: an export right after an upgrade left the mirror alive

**Found by** a model that tried to break the fixes of F2001 to F2006.

**How it showed.** As in [F2001](F2001-a-stale-mirror-vouches-for-a-backup.md), with a folder that had last run under the release before.

**Cause.** That folder did not say where its mirror was.

**Fix.** A mirror vouches only if it has the note too, which it gets after the data folder.

**Cost.** A restore that comes with the upgrade costs a sit-out.

**Test.** `TestAMirrorThatNoExportCouldHaveFoundVouchesForNothing`.
