# F5052: a removed domain gets SERVFAIL behind a light resolver

**Found by** a model testing Halden beside other software.

**How it shows.** Unbound has an unsigned domain's delegation in its cache, and the registry removes the domain. New names in it get SERVFAIL in place of NXDOMAIN, until that delegation expires. No removed record is served.

**Cause,** from Unbound's log and by reasoning. Unbound still asks the domain's server, and the guard gives the log's denial in its place. Unbound drops the zone's proof from that reply, as outside the domain.
With a whole copy it remembers that the domain was unsigned, and needs no proof. A light resolver's word on that has a TTL of 0.

**Still open.** The guard could go on saying that the removed domain has no DS record. That is a stale answer in place of a failure, so it was not built.

**Test.** `TestBugARemovedDomainGetsSERVFAILBehindALightResolver` is expected to fail.
