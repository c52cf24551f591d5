# F2050: Unbound asked the zone's own servers when a child failed

**Found by** a model testing Halden against the programs that it relies on.

**How it showed.** Behind a light resolver, a child's server said SERVFAIL once. Unbound then took an unwitnessed delegation from the real server of `tld.`, while `/readyz` succeeded.

**Cause.** Unbound's last resort asks the parent again. It finds the zone's cached NS records, and then looks for a stub one label too high.

**Fix.** The shipped file marks Unbound's questions, and a light resolver gives those no answer that has the apex's NS records. `/readyz` fails for an Unbound without the mark. [The options](../what-unbound-may-cache.md).

**Cost.** `dig tld. NS` through such an Unbound gets SERVFAIL. The root is not affected. Operators must install the new file.

**Test.** `TestUnboundAsksOnlyHaldenWhenAChildFails`, `TestALightResolverIsNotReadyWithUnboundsOldFile`.
