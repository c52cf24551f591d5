# F2712: full disks and a restart drop the changes that wait

**Found by** a model that judged the storms' excuses, in [the parted storm](../storms-behind-the-losses.md) 4000075 at ec06fc22. It has not been played with processes.

**How it showed.** A change had a 202. Then the disks of all replicas refused writes, a statement was drafted, and all restarted with their disks whole. The change was never published, and no log said so. No confirmed change is lost.

**Cause.** No disk had a plan with that draft. A new leader took a statement that no plan knows for a rival's, which may have overtaken what waits, and so inherited nothing.

**Fix, in part.** `strays.go`. If nothing shows another leader since the newest plan, its feed counts as [stray](F2710-a-hand-down-outranked-a-renewed-leader.md): a change is inherited unless it edits a name that the log has edited since.
To inherit by names alone was not enough. A rival may have told a sender that its change is gone, or have confirmed a whole zone whose difference lacks that name.

**Cost.** A new leader reads up to 600 statements or 16 MiB. As [the manual](../../docs/zones.md#changes) says, changes are still dropped if the log goes on without their disks: for longer than that, or with a change to their names.
A rival that has published, but got its orders to no witness, passes for the same leader. Changes to other names than its own are then inherited.

**Tests.** `TestFullDisksAndARestartDropNoChangeThatAllHave`, and `TestAChangeThatTheLogHasOutrunUndoesNoOther`, which fails without either guard.
`TestBugFullDisksANewLeaderAndARestartDropAChangeThatAllHave` is expected to fail.

**Ended.** Nothing is acknowledged before its receipt, and no leader inherits a queue. See [the entry](../a-queue-ends-with-its-leader.md). The paragraphs above describe the code and the tests before that.
