# F82: a fail-over on the worst paths makes a tick late

**How it showed.** With a quarter of the witnesses dead and the rest at 300 ms and 10%, the leader dies just before its round ends. That tick took 3.1 to 3.5 s, and takes 3.24 s now.

**Cause.** The pieces die with the leader. Its successor spends 0.43 s on the election, and then needs a whole round of 0.85 s and the holders' 0.9 s again. That is on time only if the leader
dies within 0.8 s of the tick. A round on those paths lasts until about 1.05 s, and the worst round until 1.95 s.

**Tried.** A new leader whose first round is hurried, so that it asks four times in 300 ms. With 200 witnesses that took two seeds from 3,321 and 3,105 ms to 2,992 and 2,997. It leaves no margin,
does nothing for a later death, and has every new leader send four times the asks, so it is not kept. A real cure needs the pieces to reach a second replica, which doubles every witness's answers. That was not built.

**Tests.** `failover-at-the-edge` in `checker/findings`. `failover-late-in-the-worst-round` passed at 2.74 s, but only for its own moment of death, and is now [F330](F330-lodging-in-the-worst-round.md)'s case.

**With one consensus** the hand-down takes one short round trip, but the 400 ms of silence, the new round and the holders remain. Twelve seeds with 500 witnesses take 3.2 to 3.3 s.

**Fix.** [A certificate is served before it is held](../serving-before-the-hold.md), which takes 800 ms off such a tick. With six seeds the worst takes 2,700 to 2,981 ms. A second fault in the same round is [F330](F330-lodging-in-the-worst-round.md).

**Still open.** That fix lost certificates ([F5003](F5003-a-served-certificate-is-lost.md)), and has been taken out. `failover-at-the-edge` then had three late ticks of nine, the worst of 3,404 ms.
Since [a successor knows that the paths are slow](../the-hold-the-successor-and-the-handover.md#a-successor-on-slow-paths) it has one, of 3,039, and is still expected to fail.
