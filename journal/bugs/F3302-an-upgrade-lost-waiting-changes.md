# F3302, F3304: an upgrade lost changes that had a 202

**Found by** reading [the migration of the queue](../a-queue-ends-with-its-leader.md), and then upgrading the real release 7 with a long interval, which keeps changes waiting.
No release had these bugs.

**F3304.** Three changes waited. They were published if the leader was upgraded last, or all replicas at once. None was in any other order, or after a second fail-over or a rollback.

- A successor of release 7 moves the changes into a new feed. Upgraded standbys then forgot the old one, and had the new one only in memory. They now save the feed of such a leader.
- An upgraded leader let the replicas forget the changes once it had queued them. They now keep them until they are published.

**F3302.** The converter of versions 5 and 6 removed the two files of the old log one after the other. After a crash in between, the older passed for the newest, and its changes took the places of those that waited. It now empties the log first.

**Tests.** `TestChangesWithA202OutlastAnUpgradeNodeByNode` in `deploy`, and `TestACrashAmongTheConvertersRemovalsLosesNothing`.

**Two faults of those fixes.** A piece of the feed that came after a gap was saved out of order, so an earlier change undid a later one (F3308). And to drop one change closed the feed to a successor at once, with all that still waited before it.
The leader now publishes those first. To leave the feed open was tried: a successor with a shorter copy cannot tell that a later change has passed the dropped one.
What remains: the changes behind a dropped one end with that leader, as any queue does. A refusal in the orders could keep the feed open safely, and has not been tried.

**Still open.** `TestBugALeftoverBehindADroppedOneEndsWithItsLeader` shows that. With a refusal, each drop must be safe at the witnesses before a later change is taken, and no new change is taken meanwhile.
In a signed zone one drop makes all later changes fail, at some seconds each, so the refusals would have to be written together.
