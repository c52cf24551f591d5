# F2323: a mirror with room to spare left out confirmed changes

**Found by** a model that tried to break the fixes to the witness.

**How it showed.** A statement had 18 KB of changes, and all data folders were restored within a boot. The changes were lost. It came with the first fix of [F2069](F2069-a-rush-fills-the-mirrors.md), before any release.

**Cause.** Every vote of over 16 KiB was abridged.

**Fix.** Only a mirror that is nearly full abridges.

**Cost.** None.

**Test.** `TestAMirrorWithRoomBringsBackAllChanges`.
