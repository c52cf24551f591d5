# F2055: Unbound dropped a sound copy

**Found by** a model testing Halden against the programs that it relies on.

**How it showed.** Every name failed if the parent was out of reach at Unbound's start, or if a zone with ZONEMD had one large RRset.

**Cause.** With `zonemd-check`, Unbound looks up the DS records of any zone, and digests an RRset in 64 KiB. It drops the copy if either fails.

**Fix.** The shipped file turns that check off. `halden resolver` checks the digest before it offers a version.

**Cost.** The transfer over loopback is not checked a second time.

**Test.** `TestUnboundKeepsASoundCopyWithALargeRRset`.

**Since [the guard](../setting-the-guard-up.md),** `TestADigestTakesTheZoneFromNoResolver` plays this in place of `TestUnboundKeepsASoundCopyWithALargeRRset`.
