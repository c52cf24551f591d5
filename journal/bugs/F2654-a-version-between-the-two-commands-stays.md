# F2654: a version between the two commands stays without an alarm

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it shows.** The operator sends version 1 by hand. Before `halden serial 1`, an old server makes 101, which is published. The servers then have version 1, the log has the old zone, and all is said to be well until their next version.

**Cause.** After an order, a published serial above a server's own counts as the work of edits by hand.

**Still open.** Not attempted. An edit between the two commands looks the same, unless the log is read from before the order.

**Test.** `TestBugAVersionBetweenTheTwoCommandsStaysWithoutAnAlarm`.
