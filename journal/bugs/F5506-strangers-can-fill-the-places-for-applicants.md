# F5506: strangers can fill the places for applicants

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** While 1,000 junk applications are kept fresh, a true newcomer cannot apply.

**Cause.** Anyone may apply, and the replicas keep at most that many.

**Still open.** No fix has been tried.

**Test.** `TestBugJunkKeepsANewcomerFromApplying`.
