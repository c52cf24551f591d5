# F5513: the guard's `/readyz` failed for a sound, idle resolver

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** A resolver has a minimum TTL of over 15 s, and no traffic. `/readyz` fails.

**Cause.** The check wants a question of the resolver to have passed the guard in the last 15 s, and the resolver answers the probe from its cache.

Played with a minimum TTL of an hour, only Knot Resolver and PowerDNS did so. The first denies new names from a cached NSEC record, and the second denies all names below one that is absent. BIND's minimum TTLs do not apply to the NSEC record that it would use.

**Fix.** Knot Resolver's rules keep the guard's names from its cache. PowerDNS gets `nothing-below-nxdomain=no`, and `root-nx-trust=no` if the root is guarded.

**Not chosen.** To let a question count for as long as the resolver keeps its denial would have hidden a new forwarder for that long.

**Cost.** PowerDNS asks about each name below an absent one, in all zones, as Unbound already does.

**Test.** `TestAResolverWithAMinimumTTLIsReady`, for the root and a top-level domain with all four resolvers.
