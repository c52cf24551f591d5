# F2038: an archive answered from a damaged index, or died of it at every start

**Found by** a model testing Halden against what it relies on.

**How it showed.** One turned bit in `edited.db` hid all later edits from `halden history`. A page that named itself as its child overflowed the stack at each start.

**Cause.** A panic was taken for the only sign of damage, but bbolt has checksums only on its meta pages.

**Fix.** An index is opened only if it is as it was closed: a seal beside it has the checksum of the whole file and the ledger's head. Otherwise it is made anew. Against damage while the archive runs, each key's value is a checksum of that key and the next, and every read and insertion checks the stretch that it touches.

A checksum for each key alone would miss a key that has gone. bbolt's own `Check` walks the pages unguarded, and knows nothing of their contents.

**Cost.** The index is made anew after each crash, and once after the upgrade. A start and a stop each read the whole file. Each key takes 4 more bytes and a second write.

[Sorted files with checksums](../refilling-history.md#an-archives-index) have since replaced all of this.

**Tests.** `TestADamagedIndexGivesNoAnswer` failed before in all five stories. `TestASoundIndexOutlastsARestartUnlessItIsOfAnotherLog` is its control.
