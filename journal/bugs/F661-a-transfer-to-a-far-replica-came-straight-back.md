# F661: a leader that was short of room gave the lead to a far replica, and took it straight back

**How it showed.** A tester of F600's fix found it with real processes. With one replica 240 ms away and no free inode at the leader, there were 82 terms in 60 s, and no full certificate.

**Cause.** The leader chose the first by name that had room. And those who voted for a far candidate waited only for their own round trip, so they stood again before its first heartbeat could come.

**Fix.** The leader chooses the nearest that will do. A slow one does not give way to a replica that would pass the lead back. A voter waits for the candidate's round trip, and a leader until its transfer has had its time.

**Cost.** If a far candidate dies during its election, the next begins up to one of its round trips later.

**Tests.** `TestACrampedLeaderGivesWayOnceThoughAReplicaIsFar` failed before, with 38 elections in each case, and passes now.

**Attack.** The same tester found that a slow leader then stayed while all replicas were short of room. One that is no worse off than the leader now counts: `TestASlowLeaderGivesWayThoughAllAreCramped`.
