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

**The rest of F3304.** The changes behind a dropped one ended with that leader, as any queue does. Now the leader keeps the old feed open, and publishes nothing, until it has judged all the rest and the standbys have them in its own feed.
It then names that feed, and the replicas save it in place of the old one. A successor replays one or the other, and in neither can a dropped change follow a later one. No message has changed.

**Cost.** After a drop, the rest are published together, once all are judged.

**Open, and not shown in CI.** In a zone at its size limit, a change behind a dropped one may need the room that earlier ones make. The leader then publishes those first, and that change and all later ones end with it.

**Rejected.** A refusal in the orders would have to be safe at the witnesses before each later change, which takes seconds each in a signed zone.

**Test.** `TestALeftoverBehindADroppedOneOutlastsItsLeader`.
