# F3013 and F3014: a full disk needed room to make room

**How it showed.** Full disks stopped the log. The operators added `[keep]` and restarted, and nothing was freed (F3013). A witness in a container did not even start, since its mirror was gone (F3014).

**Cause.** Pruning ran only after a write to the ledger, and cut into a segment only if the disk had refused such a write. But the disk had refused a draft, so no statement came.
And a start without the last mirror had to write a new file, which makes the signing record a new incarnation.

**Fix.** A ledger whose head has not moved for five seconds prunes by itself, cuts into its oldest segment, and thins that even if its state could be saved (`ledger/standstill.go`). It does not ask whether the disk is full,
which it cannot know under a quota, or when a little room is left. The last ten minutes stay, as before.
A witness that cannot write the new incarnation holds it in memory, and signs once it is on disk. It notes no mirror meanwhile, so the next start comes to the same conclusion.

**Measured.** The log goes on 5 s after the restart, with over 50 MiB of 75 free. Before, it stood for as long as we waited, which was 660 s.

**On btrfs.** A start writes the last records of each log again, since after a failed sync they may be only in memory. A full btrfs refuses that, so the witness did not start.
It now syncs the files instead, has the system drop their pages, counts that none is left, and reads them again. If the disk has the same bytes, they are durable. If not, the start fails as before, and the next one reads what the disk has.
`chattr +C` was not chosen: it turns off the checksums by which btrfs chooses between two disks that differ. `TestALogOpensOnADiskThatRefusesToOverwrite` and `TestAFullDiskShowsNoRecordThatIsOnlyInMemory` show this. ZFS has not been tried.

**Tests.** `TestALogThatStandsStillIsPruned` cuts the power before every write. `TestALogThatStandsStillKeepsWhatIsRecent`, `TestAMirrorThatWasAwayFromAFullDiskVouchesForNothing` and `TestEveryStartFindsTheMirrorMissingUntilTheDiskHasNotedThat` have the rest.
