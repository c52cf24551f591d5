# F2821: a repaired zone waited for old statements

**Found by** the author of the fix of [F2673](F2673-a-broken-head-leaves-an-old-disks-zone.md), by reading. It was shown in a test, and not with processes.

**How it showed.** A resolver started long after a crash, under a broken head. The servers lacked the statements that led to its last good zone. The authority repaired the zone, and the resolver still served nothing.

**Cause.** It followed the log only after it had found the last good zone. So it saw the repair only at its next jump, 600 statements later.

**Fix.** While the head is refused, it takes the new statements before it looks for old ones.

**Cost.** None.

**Test.** `TestARepairIsTakenThoughTheLastGoodZoneCannotBeHad`.
