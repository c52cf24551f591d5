# F5422: a false chain made a signed domain unsigned behind a light resolver

**Found by** the model that fixed [F5024](F5024-a-light-resolver-passed-on-a-false-chain.md), looking for its siblings. A model testing the last hop with the registry's key found the same at the same time, as F5371 and F5372. Its scripts show the fix.

**How it showed.** The log had the signed domain `bank.co.tld`. The registry's chain called `co.tld` an unsigned delegation, or opted it out. Unbound, BIND and PowerDNS then believed an unsigned answer from the path to the domain's server. That took no bait.
With a wildcard DS record and a span over `bank.tld`, Unbound also gave the wildcard's record as that domain's, although `aggressive-nsec` was off.

**Cause.** A resolver asks for the DS record of each name on the way down, and not only of the delegation. A light resolver passed on whatever the chain said of those names.

**Fix.**

| the lie | who sees it |
| --- | --- |
| A link lists NS for a name that has no NS record, or for a wildcard | The light resolver, which has that name's records. It answers SERVFAIL |
| A DS record at a wildcard | The same |
| The name in between is opted out | The guard. It lets the resolver have that denial, or the answers of a signed domain below the name, and never both |

The first form of the guard's rule went by time alone, and [failed both ways](F5373-the-rule-for-opt-outs-went-by-time.md).

**Cost.** Behind a light resolver, the first signed domain below an opted-out name can fail for a minute. A wildcard delegation gets SERVFAIL.

**Open, and not shown in CI.** By reasoning, Unbound can still deny a domain's DS record to a client, from a false NSEC span, until the second ends. The domain then fails, and no forged answer is believed.

**Tests.** `TestALightResolversFalseChainMakesNoDomainUnsigned` and `TestTheResolverGetsASignedDomainOrAnOptOutAboveIt`.
