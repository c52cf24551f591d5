# F2605: two replicas that reached no witness kept out the one that reached all

**Found by** a model attacking the fix of [F2456](F2456-a-leader-by-couriers-confirms-no-order.md). Release 2b0540e1 does the same.

**How it showed.** Two replicas reached no witness, nor each other. The third reached all, and restarted. The log stood still for the 40 s that were watched, and the status spoke of a thief.

**Cause.** Each of the two made a majority with the third, so they claimed in turn. No replica claims while one in touch does.

**Fix.** A replica whose whole poll has had no answer counts as outdone too, if one in touch has enough answers. It then claims only once witnesses show it that the log stands still.

**Cost.** Such a replica claims later than it did, if the one in touch then fails. That was not timed.

**Test.** `TestTwoBlindReplicasLetInTheOneThatReachesAll`.
