# F2626: notices spared a second import its sit-out

**Found by** a model that tried to break [the notices](../notices-of-incarnation.md). The bug came with them, and no release has it.

**How it showed.** On real processes, with five witnesses, a threshold of three and no liar, three stories each ended in two certificates of one number.

1. A second import reached only the two peers that the first had not.
2. The peers moved between the two imports, and left their notices behind.
3. A key ran from an empty mount point, then from its true folder, and then from the mount point again. The mirror had given both folders one incarnation.

A fourth story stopped the log. A witness moved twice while under a threshold ran, and took its own first notice for a rival's.

**Cause.** An import took it for proof that a threshold had no notice of another. But the witness counts itself among that threshold, and peers forget.

**Fix.** A notice only ever adds a sit-out, so [F2480](F2480-a-move-counts-as-a-lost-disk.md) is open again. Notices go into the export and the mirror. A record that learns an incarnation from its mirror takes a later one. So does one that may have been announced, and a record is announced only after its sample has shown no rival.

**Cost.** A move in a running log sits out, as it did before the notices.

**Tests.** `TestAnImportSitsOutInALogThatHasGoneOn`, `TestNoticesOutlastAMoveAndARestoreWithinABoot`, `TestASecondMoveInAnOutageCostsNoSitOut`, `TestAMoveDoesNotHideASecondImport` and `TestAMirrorDoesNotLendOneIncarnationToTwoFolders` each fail without their part.
