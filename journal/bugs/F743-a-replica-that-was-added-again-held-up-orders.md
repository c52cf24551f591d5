# F743: a replica that was removed and at once added again made every order "not yet safe"

**How it showed.** A tester saw it after `halden replica add`. In the simulator it takes three replicas, whose leader is removed, stopped, and added again before the next leader has struck it off. No order was then safe until it ran again.

**Cause.** An order waits for a replica that has lost its disk, but not for one that was added and has had no vote since. This one still had its old vote when it was added, and lost it a moment later, so it passed for a lost disk.

**Fix.** A replica's last life is struck off only because it was removed. If it is wanted all the same, it joins anew (`noteMember`), just as if it had been added a moment later.

**Cost.** None. One that is added again before any leader has begun to strike it off keeps its vote, and orders rightly wait for it.

**Tests.** `TestAReplicaThatIsAddedAgainAtOnceHoldsUpNoOrder` fails without the fix. It also shows that orders wait for that replica once it has voted again.
