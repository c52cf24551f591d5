# F450: disks from before the group grew still made a second leader

**How it showed.** Three replicas grew to five. Two came back with old disks and an old configuration, cut off from the rest, and their leader stamped statements beside the real one.
So did three old disks of seven, once their first leader had been paused.

**Cause.** The fix of [F8](F8-an-old-disk-led-alone.md) counted the voters of the old log, also one that was silent because it followed the other leader. And only the leader that had read the escrow remembered to wait.

**Fix.** A leader in doubt waits until a majority of the list have taken an entry of its own term (`leadsAMinority` in `authority/rival.go`). It does whenever its log has orders and no marker, which is how a restoration leaves it for any later leader.

**Cost.** Up to a round trip more in doubt, for such a log. If half of its list have never run, it waits for them, or for `--rebuild`.

**Tests.** `TestTwoDisksFromBeforeThreeGrewToFiveMakeNoSecondLeader` and `TestOldDisksThatHaveReadTheListLeaveTheLeadAlone` failed before and pass now.

**With [one consensus](../one-consensus.md).** Old disks that take themselves for a majority claim once, which costs a fail-over. The tests hold that no number is stamped twice, and that after 5 s they leave the lead to the majority.
