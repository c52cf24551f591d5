# F2473: after a restore, a later backup's files passed for being ahead

**Found by** the author of [the proofs](../proof-that-files-are-the-newest.md), by reasoning.

**How it showed.** In a test with real folders, a backup was restored, and the witness signed. Then the record's two files came from a later backup, without their mark. It signed a rival.

**Cause.** A log may be ahead of its mark, as after a crash. A restored log went on from the backup's epoch, and so had the later backup.

**Fix.** The first write to files that are not proved original leaps to an epoch of its own, which is drawn from the new mark's identity ([`mark.go`](../../internal/store/disk/mark.go)). That goes for the record, the promise, the drafts and the orders.

**Cost.** One rewrite of each log after a restore or an upgrade. Two restores of one backup land within reach of each other one time in a thousand, as two logs that are made anew do.

**Test.** `TestTheFilesOfALaterBackupAreNotMerelyAheadAfterARestore`.
