# F5506: strangers can fill the places for applicants

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** After 1,000 junk applications, a true newcomer cannot apply.

**Cause.** Anyone may apply, and the replicas keep at most that many.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
