# F5506: strangers can fill the places for applicants

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** While 1,000 junk applications are kept fresh, a true newcomer cannot apply.

**Cause.** Anyone may apply, and the replicas keep at most that many.

**Test.** `TestBugJunkKeepsANewcomerFromApplying`.

**Still open.** [A patch that was not kept](../places-shared-among-networks.patch) lets a newcomer take a place from the network that has most. Junk from a few networks then keeps nobody out. But strangers with many networks could push out running applicants, whose places are promised, and behind a proxy it gains nothing.
