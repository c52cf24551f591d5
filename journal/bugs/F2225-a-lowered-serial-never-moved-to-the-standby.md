# F2225: a lowered serial never moved the replicas to the standby

**Found by** a model testing the clients and connectors.

**How it showed.** The primary was dead at serial 100, and the standby had 7. After `halden serial 6`, nothing was published.

**Cause.** Only a transfer that succeeded renewed the highest serial.

**Fix.** Every look does. And an order that lowers the highest serial to 6 names the version 7, which is taken from the other server if the followed one sends nothing. It names none if 7 was the highest, or if a zone by hand has put the serial back: that is how a bad version is withdrawn, and the standby may still have it.

**Still open.** If all replicas restart between the order and their next look, 30 s at most, only the standby's next version is published. The status says so. The order has the serial that it replaced, but that may be an advanced one, and to go by it would bring back a version that an edit has undone.

**Cost.** A standby that is stuck at exactly the next serial is believed while the primary is down.

**Test.** `TestALoweredSerialLetsTheStandbysNextVersionOut`, `TestALoweredSerialReleasesTheStandbysPresentVersion` and `TestAnOrderReleasesNoVersionThatItWithdraws`. `TestBugARestartForgetsWhichVersionAnOrderHasNamed` is expected to fail.
