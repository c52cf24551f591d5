# F2225: a lowered serial never moved the replicas to the standby

**Found by** a model testing the clients and connectors.

**How it showed.** The primary was dead at serial 100, and the standby had 7. After `halden serial 6`, nothing was published.

**Cause.** Only a transfer that succeeded renewed the highest serial.

**Fix.** Every look does. And `halden serial 6 --from standby` [names the server](../which-server-to-believe.md), which outlasts any restart.

An earlier fix let the order ask for the very next serial, wherever that was. A restart forgot it, and a stuck server with just that serial [had its old zone published](F2498-an-old-zone-among-the-new-serials.md).

**Cost.** The name is needed. Without it the replicas see the same as when the order means a primary that is down, so they publish nothing, and the alarm gives the command.

**Tests.** `TestALoweredSerialLetsTheStandbysNextVersionOut`, `TestALoweredSerialReleasesTheStandbysPresentVersion`, `TestARestartDoesNotForgetWhichServerAnOrderHasNamed` and `TestAnOrderReleasesNoVersionThatItWithdraws`.
