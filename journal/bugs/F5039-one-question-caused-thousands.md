# F5039: one question about a hostile domain stopped the resolver

**Found by** a model testing the guard.

**How it showed.** A domain handed out delegations without glue, whose servers lay in further such delegations. One question cost Unbound 31 by itself. Behind the guard it had cost 115,169 after 27 s, and other names failed.

**Cause.** For an address that it did not know, the guard asked the resolver for up to 26 names. Each was a new client's question, with a new budget, and led to more unknown addresses.

**Fix.** The guard reads addresses in the replies that pass it, so it seldom looks anything up. It traces a name in a guarded zone itself, which costs the resolver nothing, with 32 questions at most.
Only names outside go to the resolver: 26 at once for a delegation and all zones below it, and then two a second. At most 128 such lookups wait at a time.

**Open, and not shown in CI.** The guard cannot tell which of the resolver's questions a lookup has caused. A domain that hides its servers' addresses from the guard, and answers slowly, could keep up those two lookups a second. This was reasoned, and not played.

**Test.** `TestAMazeOfServersCostsLittle`.
