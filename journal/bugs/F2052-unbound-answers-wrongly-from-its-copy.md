# F2052: Unbound answers wrongly from its whole copy

**Found by** a model testing Halden against the programs that it relies on.

**How it showed.** An absent name below an empty non-terminal got SERVFAIL, or a wildcard's records. An alias to a name below a delegation was answered from glue. BIND and a light resolver were right.

**Cause.** Unbound's `auth-zone` has no node for an empty non-terminal, and follows an alias without looking for a cut.

**First fix.** `setup` gave Unbound a stub zone for the zones that it would misread. A zone that took such a shape later was misread until the operator ran `setup` again. To hold such a version back was built, and undone: one registrant's alias then stopped every change, takedowns too.

**Fix.** Unbound has a stub zone for every zone, and `halden resolver` answers it from its own copy. `/readyz` fails for an Unbound that has a copy. [The options](../what-unbound-may-cache.md#one-way).

**Cost.** Operators must run `setup` again. Unbound has only its cache while halden is down or has stopped on evidence, and each question that is not in that cache takes a round trip on loopback. The file lets Unbound ask loopback addresses, and turns `aggressive-nsec` off.
A signed denial has a TTL of 0, so no cache keeps it. With the real root and one thread of Unbound, random absent names fell from 38,000 to 5,100 a second, in one run each.
To go back to release 7 takes that release's `setup`, since it does not answer the new file.
[F2510](F2510-a-parent-plants-records-in-unbounds-cache.md), [F2520](F2520-a-restart-in-an-outage-took-the-zone-from-unbound.md), [F2660](F2660-root-hints-go-round-the-stub-zone.md) and [F2661](F2661-unbound-fails-for-the-zones-own-ns-records.md) now concern every Unbound.

**Tests.** `TestUnboundAnswersRightForZonesThatItWouldMisread`, `TestUnboundAnswersRightForAZoneThatChangedAfterSetup` and `TestNotReadyWhileUnboundHasACopy`.
