# F806: a limit freed nothing of the newest segment

**How it showed.** A tester suspected it, and a test showed it. A node without limits and with under 64 MB of history had a full disk. It was given a limit and restarted, and freed nothing.

**Cause.** Pruning took whole segments, and only once the next had begun and had 600 statements. A full disk has no room for those.

**Fix** ([`cut.go`](../../internal/store/ledger/cut.go)). While the disk refuses history for want of room, the floor rises into the oldest segment, as far as the limits say, and holes are punched there even if it is the newest.
A scan ends at the first hole, so three rules protect the head. Only what an earlier process wrote before the saved state is thinned. The bases of all records after that state stay, and if one of those records cannot be read, nothing is thinned.
And a ledger that has lost its state does not scan from the start of a segment that has holes: it jumps, and its records stay.
A crash can bring back the old floor. The ledger then finds the holes above it, and raises it again. So that the room lasts, what must stay is not copied while its segment stays, and a save follows as soon as history is written.

**Cost.** It takes Linux, as all thinning does. A start without a state reads the first segment twice.

**Tests.** `TestBugAFullDiskCanBePrunedWithinItsOnlySegment` failed before and passes now. `TestThinningTheNewestSegmentLosesNothingWithinTheLimits` cuts the power at every step.
`TestThinningLeavesTheBasesOfWhatAStartReplays` fails without the second rule, `TestALostStateDoesNotCutOffWhatFollowsAThinnedPart` without the third, and `TestAFullDiskLosesNothingToLimitsThatItIsWithin` holds the limit.
