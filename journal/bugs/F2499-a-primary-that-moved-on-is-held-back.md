# F2499: a primary that moved on before `halden serial` is held back

**Found by** a model testing the fix of [F2497](F2497-an-old-zone-came-back-after-an-order.md).

**How it showed.** The primary began anew at 1, and had reached 3 by the time of `halden serial 1`. The standby kept its old zone. Version 3 was held back, with an alarm.

**Cause.** That fix. A server is believed only once it has been seen at or below the highest serial.

**Test.** `TestBugAPrimaryThatMovedOnBeforeTheOrderIsHeldBack`.

**Still open.** The fix stays, since without it an old zone replaces a confirmed one. The alarm names the way out, which at a busy server works only if its updates are paused first. Serials alone cannot tell the two servers apart: the order would have to name one.
