# F5522: a missed step of a key rollover stops all later versions

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** The replicas are down while the signer publishes a new key. The gate then refuses each version that the key signs, until [an operator sends the missed ones](../../docs/authority.md#key-rollovers).

**Cause.** The log's readers have not seen the key for a TTL, and a replica takes only the signer's newest version.

**Open, and not shown in CI.** No fix has been tried. The gate's tests treat the refusal as intended.
