# F2513: Knot Resolver followed the parent's alias into the zone

**Found by** a model testing the clients.

**How it showed.** The parent's server had a copy of the zone, and `alias. CNAME tld.`. After one question for `alias.`, `tld. TXT` came from that unwitnessed copy.

**Cause.** The fix of F2051 judged an answer by the question's name alone.

**Fix.** Each record of an answer is judged by its owner. One that belongs to the zone and comes from a parent's server is ignored, so halden is asked for it.

**Cost.** One more question for such an alias. Operators must install the new file.

**Test.** `TestKnotResolverFollowsNoParentsAliasIntoTheZone`, which failed before.

**Since [the guard](../setting-the-guard-up.md),** `TestALyingParentPlantsNothing` plays this in place of `TestKnotResolverFollowsNoParentsAliasIntoTheZone`.
