# F533: `halden dev` named replicas that were not ready, and tests took a head for granted

**How it showed.** CI's tests failed now and then with "this node is catching up". A probe that asked every replica for its head each 10 ms then saw the two followers of a
new network say 503 for 0.2 s after `nodes.json` was written, in one start of six.

**Cause.** Since the fix of [F273](F273-a-certificate-that-only-its-holders-serve.md), a follower gives no head until its leader has said that no later certificate is out. After a start
that comes with the next keepalive, which the first statement can outrun. `halden dev` waited only for the first replica's head, and for the others' ports.
Besides, a machine so busy that a leader or its disk stalls for 2 s makes replicas say 503, as they must.

**Fix.** `halden dev` waits for every replica's `/readyz`, within the 3 s that it already allowed. Tests with processes that read a head ask again while the answer is "catching up", and judge any other answer as before.

**Cost.** `halden dev` prints its hints up to 0.4 s later.

**Tests.** `TestAReplicaHasStartedOnlyOnceItIsReady`. That a replica which is ready stays so on an ordinary day is held by `TestReplicasGiveTheirHeadThroughAFailOverAndAnOutage`. It also did in simulated
runs through large changes and a handover, with 1, 2, 3 and 5 replicas, ticks of 0.1, 1 and 4 s, and trips of 1 and 150 ms.
