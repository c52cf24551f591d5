# F120: a disk that was quite full could not be pruned

**How it showed.** A limit was set on a full disk, and nothing was ever deleted. The guide said to set it earlier.

**Cause.** No file went before a new state was saved, and that takes room.

**Fix.** When history or the state cannot be written for want of room, the segments beyond the limits are deleted first (`ledger/sweep.go`). Some records must stay: the rosters, which the saved state needs
in order to open, and a handover or a hash that has no synced copy yet. A segment with one of those is thinned instead: holes are punched around them (`ledger/thin.go`). That takes no room and moves nothing.

**Cost.** After a power cut in between, the deleted statements count as missing until the next one is published. Thinning needs Linux and a file system that can punch holes, as ext4, XFS, btrfs, ZFS and tmpfs can.
The segments from the saved state on are not freed before a new state is saved. No format changes: to version 5 a hole is damage in history that it is about to prune.

**Tried.** A reserve would take as much as the zone on every node, and a folder that is already full has none.

**Tests.** `TestAFullDiskCanBePruned`, `TestBugAFullDiskCanBePrunedByOneSegment` and `TestThinningLeavesAllThatMustStay` fail without the fix. The first and the last cut the power before every write.

**Attack.** A second reader pruned a ledger that had been pruned before, and found F230. Another forged records inside payloads, and found [F410](F410-a-payload-passed-for-records.md).
Nothing that must stay was lost in 400 runs of four power cuts each, with changing limits and failing reads (`TestThinningAgainAndAgain` keeps 30). The ledgers of version 5 and of 8b69e1c went on from 33 folders cut off during thinning, with and without room.
The tests' `smallDisk` now frees whole blocks of zeros in history. That is what a file system does with a hole, and no assertion changed.
