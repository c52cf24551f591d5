# F5740: the lead went to and fro behind one faulty path

**Found by** a model testing [F5085](F5085-a-leader-whose-large-packets-are-lost-keeps-the-lead.md)'s fix. No release has that fix.

**How it showed.** Two replicas share a site whose path to the witnesses loses large packets. The log stood, though the third replica, 40 ms away, was sound.

**Cause.** A leader without headway resigned to the nearest able replica, and that one resigned back.

**Fix.** It resigns to the next in the list of replicas, so each gets its try.

**Cost.** About 6 s for each replica that has the fault. A faulty one that is much nearer to the rest can get the lead back, and then loses it again.

**Test.** `TestEveryReplicaGetsItsTryAtTheLead`.
