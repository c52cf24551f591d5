# F2051: Knot Resolver believed the parent's copy of the zone

**Found by** a model testing Halden against the programs that it relies on.

**How it showed.** One server had the root and `tld.`. Knot Resolver answered `tld. TXT` from that server's unwitnessed copy.

**Cause.** The module chose halden only once the zone cut was the apex, and such a server never refers.

**Fix.** A parent's server is believed about the zone only when it refers to it. Any other answer counts as a refusal, and moves the cut to the apex. Sending the question to halden at once was tried first, in two ways. With the cut left alone, an unsigned zone under a signed parent failed to validate. With the cut moved, a trust anchor at the apex was not loaded.

**Cost.** One more question, where a parent's server has the zone.

**Test.** `TestKnotResolverTakesNothingOfTheZoneFromItsParentsServer`.

**Since [the guard](../setting-the-guard-up.md),** `TestALyingParentPlantsNothing` plays this in place of `TestKnotResolverTakesNothingOfTheZoneFromItsParentsServer`.
