# F2644: a version on its way undid `halden serial`

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** A busy primary's bad version was waiting for its statement when `halden serial 6 --from standby` was confirmed. The primary was believed again, the standby never published, and all was said to be well.

**Cause.** That version raised the highest serial, and any version after the order counted as the new zone.

**Fix.** Only a zone by hand, or a version of a server that is believed, is the new zone. And a replica whose version is published after an order that it had not read gives that order again.

A replica that lagged could also take its old zone for the new one. It now compares nothing until it has the statement that the order speaks of.

**Cost.** If that replica dies just then, the named server is held back, and the alarm asks for the order again.

**Tests.** `TestAVersionOnItsWayDoesNotUndoAnOrder` and `TestAReplicaThatLagsComparesNoServerWithItsOldZone`.
