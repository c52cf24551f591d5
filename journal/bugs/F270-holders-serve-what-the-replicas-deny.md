# F270: while the replicas cannot commit, they deny a statement that witnesses already serve

**How it showed.** The check of the promises at 20b754f, on a machine so busy that replicas stalled for seconds. In `flood-and-drain`, `leader-carousel`, `five-replicas-storm` and `full-disks`,
replicas gave a head that had been passed 3 to 11 s before, or said 404 of a statement that witnesses served (B9, B22, D81). One of them was the leader. Nothing was lost.
It is what the fix of [F187](F187-a-replica-counts-as-current-while-it-lags.md) left.

**Cause.** The leader gives a certificate to its holders, who serve it at once, while it is still being committed. If the commit takes long and keepalives go on, every lease is renewed:
`mayBeServed` leaves such a certificate out as long as the replica is serving, and keepalives tell the followers only of the head.

**Fix.** A replica whose certificate has been with its holders for 2 s, and is still not committed, says so in its keepalives. Neither it nor any replica that hears that counts as current until it has the statement.
The wider rule of [F273](F273-a-certificate-that-only-its-holders-serve.md) has since replaced this.

**Cost.** One more number in a keepalive. While the replicas cannot commit, they say 503 for the head.

**Tests.** `TestBugReplicasGiveAnOldHeadWhileHoldersServeTheNext` fails without the fix.

**Attack.** A second reader held up the replicated log for a minute, for all or for the leader alone, with two, three and five replicas. They gave the old head for about the lease only, and all recovered.
