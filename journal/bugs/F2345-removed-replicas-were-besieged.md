# F2345: replicas that had been removed called a withdrawal in effect

**Found by** a model attacking the fix of [F2095](F2095-a-thief-unlisted-the-replicas.md), which brought it in.

**How it showed.** Two replicas were removed while they were down, and came back. They answered a withdrawal with "in effect", so the client never asked the true leader, and the roster took office.

**Cause.** Any majority of an old list that found itself unlisted counted as besieged.

**Fix.** It does only by [F2440](F2440-replaced-replicas-besiege-the-true-one.md)'s rule. And no replica that is unlisted says "in effect", so the client goes on to the next.

**Tests.** `TestReplicasThatWereRemovedWhileTheyWereDownAreNotBesieged`.
