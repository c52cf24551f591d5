# F1404: an old disk that reached no witness stopped the log

**How it showed.** In the simulator, before one consensus was released. Its disk listed only itself, so it claimed at once. The other two promised its ballot, and waited for good.

**Cause.** A claimant resigned only to replicas that its disk listed. And once it could, it claimed again in the same step, since its turn counted from before the claim.

**Fix.** It may resign to any replica that has shown it a newer plan, and its turn counts from the resignation.

**Tests.** `TestBugAnOldDiskThatReachesNoWitnessGivesWayToThoseThatItDoesNotList` failed before and passes now.
