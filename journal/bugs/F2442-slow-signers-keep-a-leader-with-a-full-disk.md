# F2442: slow signers keep a leader with a full disk

**Found by** a model trying to break the last fixes.

**How it shows.** Every agent takes 360 ms, and only the leader's disk refuses a batch. The leader does not give way, as that of 2b0540e1 did. With real processes the batch timed out on sound disks too, so no further harm was shown.

**Cause.** The fix of [F2242](F2242-a-slow-agent-kept-the-lead.md) calls both troubles cramped, so the leader sees nobody better.

**Fix.** The keepalive has the signer's time, and room on the disk comes before it among [the merits](../../internal/protocol/authority/election/resign.go).

**Test.** `TestALeaderWithAFullDiskGivesWayThoughAllSignersAreSlow`.
