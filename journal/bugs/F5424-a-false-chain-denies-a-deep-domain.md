# F5424: a false chain denies a deep domain behind a light resolver

**Found by** the model that fixed [F5422](F5422-a-false-chain-made-a-signed-domain-unsigned.md).

**How it shows.** The log has the domain `bank.co.tld`, and the registry's chain leaves out `co.tld`. Behind a light resolver, Unbound and PowerDNS say NXDOMAIN for the domain's names. BIND and Knot Resolver do not. No forged record is believed.
The false chain is in the log, and a whole copy holds it back.

**Cause.** With QNAME minimisation, the resolver asks only about `co.tld`, and stops at a signed NXDOMAIN. No proof can show that a name has nothing below it, so a light resolver goes by the chain.

**Still open.** Neither the guard nor the light resolver hears the whole name. Turning minimisation off would end it, but would show every name that a client asks to the servers of all zones above it. That was reasoned, and not built.
A real fix needs the format that [F2517](F2517-a-light-resolver-cannot-say-nxdomain.md) needs.

**Test.** `TestBugAFalseChainDeniesADeepDomainBehindALightResolver` is expected to fail.
