# F120: a disk that was quite full could not be pruned

**How it showed.** A limit was set on a full disk, and nothing was ever deleted. The guide said to set it earlier.

**Cause.** No file went before a new state was saved, and that takes room.

**Fix.** When history or the state cannot be written for want of room, the segments beyond the limits are deleted first (`ledger/sweep.go`). Those
stay that the saved state needs in order to open, and those with a handover, a roster or a hash that has no synced copy yet.

**Cost.** After a power cut in between, the deleted statements count as missing until the next one is published. If every old segment must stay, as
when there are only a few, nothing is freed.

**Tests.** `TestAFullDiskCanBePruned` fails without the fix. It cuts the power before every write.

**Attack.** A second reader pruned a ledger that had been pruned before, and found F230. No fix was tried for the disk on which every old segment must
stay: `TestBugAFullDiskCanBePrunedByOneSegment` is marked as expected to fail.

**Still open.** On a disk that is quite full, a limit frees nothing if each of the oldest files holds something that must stay. Free some room first, as
much as the zone and two copies of every roster take, or set a lower limit.
