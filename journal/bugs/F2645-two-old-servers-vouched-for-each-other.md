# F2645: two old servers vouched for each other

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** Both had the bad version 9. The operator sent a good 10 by hand, named the primary, and mended it half a minute later. The standby's bad 11 was then published.

**Cause.** Two servers with the same zone were both believed, whatever the order said.

**Fix.** That holds only if the order names no server, their version is above its serial, and it undoes no zone by hand that put the serial back.

**Cost.** After such an order, a server that it does not name waits until it has the records of the new zone.

**Test.** `TestTwoOldServersDoNotVouchForEachOther`.
