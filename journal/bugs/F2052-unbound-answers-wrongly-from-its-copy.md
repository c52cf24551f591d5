# F2052: Unbound answers wrongly from its whole copy

**Found by** a model testing Halden against the programs that it relies on.

**How it showed.** An absent name below an empty non-terminal got SERVFAIL, or a wildcard's records. An alias to a name below a delegation was answered from glue. BIND and a light resolver were right.

**Cause.** Unbound's `auth-zone` has no node for an empty non-terminal, and follows an alias without looking for a cut.

**Fix.** `halden resolver` knows which zones Unbound would misread. For those, `setup` gives Unbound a stub zone, and halden answers it from its own copy. `/readyz` fails while Unbound has a copy of such a zone. [The options](../what-unbound-may-cache.md#a-whole-copy).

The first fix counted only CNAME records as aliases. A model testing it found that a DNAME record leads into glue too. Drawn zones then showed that of two cuts or DNAME records above a name, Unbound goes by the lower.

**Cost,** for such zones only. Unbound fails while halden is down or has stopped on evidence. It has what a light resolver's Unbound has: SERVFAIL for the NS records of an apex other than the root, and [F2510](F2510-a-parent-plants-records-in-unbounds-cache.md). For the root it may have no `root-hints`.
For every zone, a start reads all names once more.

**What was left.** A zone that took such a shape after `setup` was misread until `setup` was run again. To hold such a version back from Unbound was built, and undone: one registrant's alias then stopped every change, takedowns too.
A stub zone for every zone was [built, and undone](../what-unbound-may-cache.md#one-way) too.

**Final fix.** Behind [the guard](../setting-the-guard-up.md) Unbound has no copy. The search for such zones and the stub file are gone.

**Test.** `TestAnswersAreRightForZonesThatACopyWouldSpoil` publishes each such zone after `setup`, for all four resolvers.
