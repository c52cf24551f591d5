# F2440: replicas that a rebuild replaced besiege the true one

**Found by** a model trying to break the last fixes.

**How it shows.** A new replica takes over with `--rebuild`, and the old ones come back with their disks. A change of key is sent to all of them. The log then has gaps of 5 to 12 s, in three runs of four.

**Cause.** To the old replicas, this looks just like the thief of [F2095](F2095-a-thief-unlisted-the-replicas.md), whose fix brought it in.

**Still open.** That fix stays, since without it a thief keeps the key from being changed for good. Stop the replicas that were replaced. They could hand their petition to the listed leader, and claim only if it does not act.

**Test.** `TestBugReplicasThatARebuildReplacedAreBesieged` is expected to fail.
