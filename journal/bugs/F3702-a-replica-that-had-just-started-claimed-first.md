# F3702: a replica that had just started claimed first

**Found by** [one slow claim](../the-check-of-the-short-tick.md#one-slow-claim) during an upgrade, and then shown in the simulator. That run's logs are gone, so it only fits this cause.

**How it shows.** The leader is restarted, and within a second its successor dies or resigns. The restarted replica claims the lead, but knows few witnesses' addresses until they have missed two statements. The third replica, which knows them all, waits for that claim.
In 15 such runs with 120 witnesses, four had a tick of 2.4 to 3.2 s.

**Cause.** Its turn came only 300 ms after the other's, and the other was still waiting to be sure of a majority.

**Tests.** `TestAReplicaThatHasJustStartedLeavesTheClaimToAnother`.

**Fix.** For 2 s, a replica that too few witnesses have greeted does not claim while it is in touch with an able one that enough have. The worst tick of those runs is now 1.4 s.
