# F2803: a leader that reached no witness kept out one that could go on by couriers

**Found by** a model attacking the fixes of the core, twice, with processes.

**How it showed.** One replica was dead, and the leader reached no witness. The third reached three of seven. The log stood still for the 22 s that were watched.

**Cause.** A leader gave way only to a replica that hears a threshold. That rule is older than the couriers, with which over a quarter are enough.

**Fix.** `answering` in [`resign.go`](../../internal/protocol/authority/election/resign.go). A leader that is held up and hears at most a quarter gives way after 3 s to one that hears more than a quarter, and two more than itself.

**Cost.** Such a fail-over takes about 4 s. In an outage, liars who answer only a standby can move the lead to it.

**Test.** `TestABlindLeaderGivesWayToOneThatNeedsCouriers`.
