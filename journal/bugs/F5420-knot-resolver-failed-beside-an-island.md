# F5420: Knot Resolver failed one question in twenty beside an island

**Found by** `TestSetupDoesNotOverruleTheParent`, whose mock root was then changed to avoid it. A model that read the history listed that as N51.

**How it showed.** The root denied an island with the NSEC record of its own name server. About one question in twenty that went to the root's server got SERVFAIL, for names outside the island too.

**Cause.** Knot Resolver now and then looks for a server's missing IPv6 address. The denial of that address is the same record, so the guard refuses it. Knot Resolver 5.6 ends the client's whole question when such a search fails.

**Fix.** A layer in Knot Resolver's file ends that search without an address, when a server above a guarded zone answers it with SERVFAIL. The test has its strict mock again.

**Not chosen.** The guard could pass the record with a TTL of 0, but a resolver would then deny the island from it within that second.

**Test.** `TestKnotResolverDoesWithoutAnAddressThatTheGuardRefuses`. Without the layer, 8 of its 300 names failed.
