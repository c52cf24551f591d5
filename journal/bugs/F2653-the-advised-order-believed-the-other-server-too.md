# F2653: the advised order believed the other server too

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** The primary had published a bad version 2. After `halden serial 2 --from standby`, it was believed again, and its bad 6 was published.

**Cause.** A published zone with the order's serial counted as one sent by hand, and so as the new zone.

**Fix.** That holds only while no server is believed. Otherwise the new zone is that server's version.

**Cost.** If the named server is down, the other is not believed for having the zone by hand, and must be named.

**Test.** `TestAnOrderThatNamesAServerDoesNotVouchForThePublishedZone`.
