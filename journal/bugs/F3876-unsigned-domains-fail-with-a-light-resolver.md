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

**Still open.** Two ways are untried. The guard could keep each domain's last denial, and give it out while the log cannot be asked. It could also stay silent in place of SERVFAIL, since Unbound got over a short silence under local signing.

**Test.** `TestBugAnUnsignedDomainFailsWhileALightResolverIsDown` is expected to fail.
