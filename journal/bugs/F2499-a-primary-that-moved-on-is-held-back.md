# F2499: a primary that moved on before `halden serial` is held back

**Found by** a model testing the fix of [F2497](F2497-an-old-zone-came-back-after-an-order.md).

**How it showed.** The primary began anew at 1, and had reached 3 by the time of `halden serial 1`. The standby kept its old zone. Version 3 was held back, with an alarm.

**Cause.** That fix. A server is believed only once it has been seen at or below the highest serial.

**Fix.** [The rule](../which-server-to-believe.md) lets the order name its server, with `--from`. An order without a name means the one server whose serial has gone back. The alarm advises a name and no new serial, so it also works at a busy server.

**Cost.** Each replica asks the server that it follows for its serial too, twice a second. If no replica has seen the serial go back, an order without a name publishes nothing, and the alarm asks for one.

**Test.** `TestAPrimaryThatMovedOnBeforeTheOrderIsPublished`.
