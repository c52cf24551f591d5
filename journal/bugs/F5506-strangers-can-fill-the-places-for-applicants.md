# F5506: strangers can fill the places for applicants

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** While 1,000 junk applications are kept fresh, a true newcomer cannot apply.

**Cause.** Anyone may apply, and the replicas keep at most that many.

**Fix, in part.** A replica notes from which network each application first came: a /16, or a /32 of IPv6. When the places are full, a newcomer takes one from the network that has most, unless its own would then have more.
So to keep out a newcomer, junk must come from that newcomer's network, or from a thousand others.

**Cost.** While junk fills the places, a running applicant can lose its own, if no network has more applicants than its network.

**Test.** `TestJunkFromSomeNetworksKeepsOutNoNewcomerFromAnother`.

**Still open.** Behind a proxy all applications come from one network. To believe the proxy's header was not chosen: behind one that passes it on unchanged, a stranger could claim any number of networks, and push out every true applicant. `TestBugJunkKeepsANewcomerFromApplying` shows it.
