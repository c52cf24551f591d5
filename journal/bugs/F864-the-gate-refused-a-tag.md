# F864: the gate refused the tag of a signed zone that had been broken by force, and a version that was taken back returned

**How it showed.** A tester of [F860](F860-a-version-undid-a-zone-with-a-lower-serial.md)'s fix put a signed zone back from Knot's 8 to 7, and forced a change. After 3,600 statements one replica restarted and published 8, which undid both.

**Cause.** The gate verified the whole zone even for a change that alters nothing, so it refused each renewal of the tag. The tests' authority had no gate.

**Fix** ([`examine.go`](../../internal/protocol/authority/gate/examine.go)). The gate takes a change that leaves the root as it is without looking at signatures, and does not count the zone as verified for that. The tests' authority now has the real rules.

**Cost.** None. It takes a leader with this fix.

**Tests.** `TestAChangeThatAltersNothingPassesAndVerifiesNothing` and `TestAZoneThatWasBrokenByForceKeepsItsTag` failed before and pass now.
