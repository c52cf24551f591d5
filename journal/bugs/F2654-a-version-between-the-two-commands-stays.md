# F2654: a version between the two commands stays without an alarm

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** The operator sends version 1 by hand. Before `halden serial 1`, an old server makes 101, which is published. The servers then have version 1, the log has the old zone, and all is said to be well until their next version.
The same happened if the first command was left out, or had failed.

**Cause.** After an order, a published serial above a server's own counted as the work of edits by hand on that server's version.

**Fix.** An order takes its serial for no zone, unless the published one has that serial, or the last change to take a serial took that one. A version under that serial then raises the usual alarm, which names the command that publishes it.
So does the order that a replica repeats when the old version was still on its way: a model that tried to break the fix found that missing.
The verdict is kept with the order, so it outlasts restarts and pruning. It is not published unasked: by the order, that serial is taken.

**Tests.** `TestAVersionBetweenTheTwoCommandsRaisesAnAlarm`, `TestAVersionOnItsWayAtTheOrderRaisesAnAlarm` and `TestAnOrderTakesItsSerialOnlyForTheZoneThatHadIt` fail without the fix. The tester's script, with Knot, shows the alarm, and its control shows none.

**Cost.** After an order, a replica reads up to 3,600 more statements at a start. If an order names the primary's present serial, and edits by hand have followed a version that is older than those, the alarm is raised needlessly until the next version.
