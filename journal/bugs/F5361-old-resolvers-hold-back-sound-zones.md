# F5361: resolvers of 0.8.0 hold back versions that the gate now passes

**Found by** a model reviewing the gate's changes, before 0.9.0.

**How it shows.** The replicas are upgraded, and publish a zone from PowerDNS with a delegation below another, or a rollover of the algorithm with CDS records. The authority's status is well. A resolver of 0.8.0 calls the zone broken, and goes on delegating names that have been taken down. A light one fails for the absent names in the hidden link's span.

**Cause.** Resolvers verify by the gate's code, so those of 0.8.0 have the gate's old mistakes, [F5075](F5072-a-chain-through-hidden-names-was-cut.md) and F5076.

**Still open.** Resolvers do not report to the log, so it cannot wait for them as it does for witnesses. The signer's records cannot be changed to suit them without its key. To refuse such a version until the operator accepts it is the old bug again: every resolver is then stale, and not only the old ones.

**What was done.** [The guide](../../docs/upgrades.md#resolvers-that-must-go-first) says which zones need the resolvers upgraded first. An old resolver says in its log and its status that it holds the zone back. The authority is not told.

**Test.** The story `a-resolver-of-0.8.0-holds-back-a-chain-through-hidden-names` shows the first case. A resolver of this release follows in both cases.
