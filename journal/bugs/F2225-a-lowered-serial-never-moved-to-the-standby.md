# F2225: a lowered serial never moved the replicas to the standby

**Found by** a model testing the clients and connectors.

**How it showed.** The primary was dead at serial 100, and the standby had 7. After `halden serial 6`, nothing was published.

**Cause.** Only a transfer that succeeded renewed the highest serial.

**Fix.** Every look does.

**Still open.** The standby's present version is held back, with an alarm, and only its next is published. A follower cannot tell it from an old zone, as in [F2057](F2057-beginning-anew-brought-back-the-standbys-zone.md). The order would have to name the server that it is for.

**Cost.** None.

**Test.** `TestALoweredSerialLetsTheStandbysNextVersionOut`. `TestBugALoweredSerialHoldsBackTheStandbysPresentVersion` is expected to fail.
