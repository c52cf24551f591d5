# F230: making room on a full disk left a ledger that opened with nothing

**How it showed.** A ledger that had pruned before, and had a handover behind it, was pruned on a disk with room for a few records and none for its
state. After a restart it was at statement 0 of 101, without its handovers.

**Cause.** The fix of F120 deleted the segment with the rosters once their copies were synced. But the saved state reads its roster before opening has
come to any copy, so it was taken for damaged.

**Fix.** Making room never deletes a segment with a roster (`ledger/sweep.go`). That goes after the next save.

**Cost.** One segment fewer is freed on a full disk.

**Tests.** `TestMakingRoomLeavesWhatTheSavedStateOpensWith` tries 80 amounts of free room, and fails without the fix.

**Attack.** Another reader went through the fix, saw its test fail with the rule taken out, and found nothing more.
