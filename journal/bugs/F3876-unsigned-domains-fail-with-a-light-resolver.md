# F3876: unsigned domains fail while a light resolver is down, and in Unbound for a minute more

**Found by** [killing a light resolver under load](../testing-the-private-log.md#the-guard-and-local-signing).

**How it shows.** In a signed zone behind the guard, `halden-light` stops for a few seconds. An unsigned domain gets SERVFAIL, although the resolver has its delegation. Signed domains resolve, and so do all domains with a whole copy or local signing. No answer is wrong.

| resolver | while `halden-light` is down | after its start, in two runs |
| --- | --- | --- |
| Unbound 1.17 | fails | fails for 58 s and 58 s |
| BIND | fails | 0.1 s and 2.2 s |
| PowerDNS Recursor | fails | 1.8 s and 1.8 s |
| Knot Resolver | resolves | resolves |

**Cause.** A light resolver gives a denial a TTL of 0, so that it denies no other name ([F2364](F2364-a-busy-unbound-still-denies-a-new-ds-record.md)). The resolver therefore asks again and again whether the domain has a DS record.
When that question fails, Unbound marks the domain's key as invalid, and keeps the mark for a minute.

**Fix.** The guard keeps the proof from each unsigned domain's referral, and the zone's SOA record. While the log cannot be asked, and the delegation's TTL lasts, it answers the question for the DS record from those.

**Cost.** Up to 2 KB for each such delegation, within the guard's bounded cache. A guard that restarts during the outage has no proofs, and no delegations either.

**Tests.** `TestAnUnsignedDomainResolvesWhileALightResolverIsDown` and `TestALightResolversDenialOfADSRecordOutlastsIt`.
