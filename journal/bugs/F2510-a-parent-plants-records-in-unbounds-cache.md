# F2510: a dishonest parent plants records in Unbound's cache

**Found by** a model fixing the clients, from a lead about [F2050](F2050-unbound-asked-the-zones-own-servers.md).

**How it shows.** Unbound has a stub zone for `tld.`, whole or light. An unsigned `shop.tld.` is then answered by a server that no witness saw, if the parent's server does one of these:

- It answers a client's `tld. DS` with a referral to `tld.`, and the child's servers later fail.
- It refers another name to `ns.shop.tld.`, with an address of its choice.

**Cause.** Unbound caches whatever a parent says of names below it, and halden's glue ranks no higher. A copy in Unbound resisted both stories, but took an IPv4 address for a server that had only IPv6 glue. The root has no parent. BIND resists both, and so does Knot Resolver since [F2662](F2662-a-parent-planted-an-address-in-knot-resolver.md).

| tried, with Unbound 1.17.1 | the referral | the address |
| --- | --- | --- |
| `stub-no-cache`, with which 100 questions for one name reach the child 200 times, and not twice | harmless | **taken** |
| `harden-referral-path` | harmless | **taken** |
| [halden marks its referrals as authoritative](../glue-that-outranks-a-referral.patch), so that its glue ranks higher | **taken** | harmless only if every server has glue of both kinds that Unbound uses, and the parent does not set that bit too |

`harden-unverified-glue`, of later releases, would by the source stop the second story, but not the same glue in a referral to the zone itself. Only a forward zone keeps the cache out of the choice of a server, and for that halden would have to recurse.

**Fix.** Halden saw neither answer. Now [the guard](../setting-the-guard-up.md) sees both, and takes the zone's records out of them.

**Test.** `TestALyingParentPlantsNothing`, for all four resolvers, whole and light.
