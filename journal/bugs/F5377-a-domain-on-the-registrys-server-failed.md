# F5377: after the guard's restart, a domain on the registry's server failed

**Found by** a model testing the last hop.

**How it showed.** `shop.tld` was served by the registry's own server, under a name in another domain of the zone. After a restart of the guard, BIND and PowerDNS gave SERVFAIL for its new names.

**Cause.** The guard had forgotten that name's address, and gave the referral again. It looked the name up only if the resolver came straight back, but those two take the server for lame.

**Fix.** When a parent is asked about a delegation with such a server, the guard traces the name at once, and waits 50 ms for the result.

**Open, and not shown in CI.** By reasoning: if the trace takes longer, that first question still fails. For a server's name outside the guarded zones, the guard still waits for a second question within 5 s.

**Test.** `TestAParentThatServesAChildUnderAnotherDomainsNameIsTraced`.
