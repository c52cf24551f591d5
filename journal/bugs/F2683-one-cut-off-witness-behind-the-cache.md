# F2683: one cut-off witness behind the cache failed a third of its readers

**Found by** a model testing the clients.

**How it showed.** The shipped cache stood before three witnesses, and one was cut off from the other nodes. After a minute a light resolver said SERVFAIL for 10 of 30 names, and 15 of 15 lookups failed.

**Cause.** That witness gives its old head with 200, as it must in an outage. The cache reads no stamps, and kept that answer for the second in which a client spent all its tries.

**Fix.** The cache sends `Halden-Max-Age: 5`. A witness or an archive with an older head says 403, and the next origin is asked. If none answers, the cache asks again without the header.
To try for longer in the client would only draw an origin two or three times (reasoned).

**Cost.** While no origin has a head under 5 s old, one of these requests takes four at the origins, of which three are refused at once. It takes this release's file, and origins of this release.

**Test.** `TestTheCacheGivesAnOldHeadOnlyIfNoOriginHasANewOne`, which failed before.
