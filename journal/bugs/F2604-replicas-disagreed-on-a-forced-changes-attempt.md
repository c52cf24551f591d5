# F2604: a forced copy escaped its refusal at a replica that had not met a dead one

**Found by** a model attacking the last fix of [F2452](F2452-a-forced-copy-escaped-its-refusal.md), which brought it in.

**How it showed.** One replica was dead, and a standby had restarted since. A forced change to a sealed zone was held up on its way from that standby. Its copy got 422 at the leader, the obstacle was removed, and the first copy got 200.

**Cause.** The standby took the replica that it had never heard for an earlier release, and sent the change by its own form. The leader knew better, and bound only the other.

**Fix.** A refusal of a forced change always binds both forms. That also covers the moment at which an upgrade ends.

**Cost.** Such a refusal takes two statements more.

**Test.** `TestARefusalBindsACopyAtAReplicaThatHasNotMetTheOthers`.
