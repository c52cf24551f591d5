# F2662: a parent planted a child's address in Knot Resolver

**Found by** the author of the fix of F2515, who played the stories of [F2510](F2510-a-parent-plants-records-in-unbounds-cache.md) against the other DNS servers.

**How it showed.** The root referred `other.` to `ns.shop.tld.`, with an address of its choice. That address then answered for the unsigned `shop.tld.`, while `/readyz` succeeded.

**Cause.** Halden's file judged only the answer section of a parent's reply. Glue was cached.

**Fix.** Of the zone's names, nothing that a parent says is cached but the delegation itself.

**Cost.** Such a server's address is asked of halden when it is next needed. Operators must install the new file.

**Test.** `TestALyingParentPlantsNothing`, which failed before.
