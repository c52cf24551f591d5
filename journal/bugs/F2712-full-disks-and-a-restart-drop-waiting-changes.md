# F2712: full disks and a restart drop the changes that wait

**Found by** a model that judged the storms' excuses, in [the parted storm](../storms-behind-the-losses.md) 4000075 at ec06fc22. It has not been played with processes.

**How it shows.** A change had a 202. Then the disks of all replicas refused writes, a statement was drafted, and all restarted with their disks whole. The change was never published, and no log said so. No confirmed change is lost.

**Cause.** No disk has a plan with that draft. A new leader takes a draft that no plan knows for a rival's, which may have overtaken what waits, and so inherits nothing (`findBacklogs`).

**Not tried.** To inherit the changes that touch no name of the unplanned statements, as is done for [strays](F2710-a-hand-down-outranked-a-renewed-leader.md).

**Test.** `TestBugFullDisksAndARestartDropAChangeThatAllHave` is expected to fail. It passes if the disks take the writes.

**Still open.** Such changes are dropped, and their senders must send them again after the 404.
