# F2518: Unbound's copy denied the names below a dangling alias

**Found by** a model testing the fix of F2052.

**How it showed.** A signed zone had `shop CNAME gone` and `mail.shop A`. After one question for `shop`, Unbound answered a validated NXDOMAIN for `mail.shop`.

**Cause.** Unbound takes a cached NXDOMAIN to deny all below the question's name, even if an alias led elsewhere. The files for a stub zone and a light resolver turned that off, and the file for a copy did not.

**Fix.** It has `harden-below-nxdomain: no` too.

**Cost.** Operators must run `halden setup resolver` again. The setting holds for all zones, so Unbound may ask other servers a little more.

**Test.** `TestUnboundsCopyKeepsTheNamesBelowADanglingAlias`, which failed before.

**Since [the guard](../setting-the-guard-up.md),** `TestAnswersAreRightForZonesThatACopyWouldSpoil` plays this in place of `TestUnboundsCopyKeepsTheNamesBelowADanglingAlias`.
