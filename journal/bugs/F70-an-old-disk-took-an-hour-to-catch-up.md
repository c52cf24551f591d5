# F70: a disk from before the leader joined took 59 minutes to catch up

**How it showed.** The replica followed the leader, and got no entry that it could use until the leader's log was compacted.

**Cause.** The leader took the end of the follower's log from its last keepalive. That was from before the rollback, and no new one came, since the old disk did not list the leader.

**Fix.** Only a keepalive of the last second says where a log ends. Otherwise Raft probes.

**Cost.** One round trip more for a follower that has been silent. `rolled-back-replica.txt` shows it.

**Tests.** `TestBugAnOldDiskCatchesUpWithALeaderThatJoinedSince` failed before and passes now.
