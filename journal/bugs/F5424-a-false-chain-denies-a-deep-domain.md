# F5424: a false chain denied a deep domain behind a light resolver

**Found by** the model that fixed [F5422](F5422-a-false-chain-made-a-signed-domain-unsigned.md).

**How it showed.** The log has the domain `bank.co.tld`, and the registry's chain leaves out `co.tld`. Behind a light resolver, Unbound and PowerDNS say NXDOMAIN for the domain's names. BIND and Knot Resolver do not. No forged record is believed.
The false chain is in the log, and a whole copy holds it back.

**Cause.** With QNAME minimisation, the resolver asks only about `co.tld`, and stops at a signed NXDOMAIN. No proof can show that a name has nothing below it, so a light resolver goes by the chain.

**Fix.** PowerDNS goes on to the whole name with `nothing-below-nxdomain=no`. Unbound has no such setting, so for a light resolver `setup` turns its minimisation off. The light resolver then hears the whole name, and finds the delegation. The domain gets SERVFAIL, as it did from BIND and Knot Resolver, since the chain does not prove whether it is signed.

**Cost.** Privacy, with Unbound. It cannot stop minimising for one zone, so the servers above any domain see the whole name of the question that fetches its delegation. So do the log's servers. A whole copy keeps minimisation, and [the format that F2517 needs](F2517-a-light-resolver-cannot-say-nxdomain.md) would give it back to a light resolver.

**What failed.** At first unsigned domains then failed while the light resolver was down, as in [F3876](F3876-unsigned-domains-fail-with-a-light-resolver.md). Unbound repeats a question whose referral has no proof. The guard took that for a parent that serves the child, and fetched the answer itself, so Unbound never got the delegation. A repeat to the stub now gets the referral again.

**Not chosen.** The guard could fail the first question for an absent name, since resolvers then go on to the whole name. But it cannot tell a minimised question from a client's, so a client could use that failure up first.

**Test.** `TestAFalseChainDeniesNoDeepDomainBehindALightResolver`, with all four resolvers.
