# F2057: beginning anew brought back the standby's old zone

**Found by** a model testing the connectors.

**How it showed.** The operator began anew at serial 1. The standby, an ordinary secondary, kept its old zone, which the replicas then published over the confirmed one.

**Cause.** A serial from before `halden serial` counted as ahead.

**Fix.** Once that order has been given, the other server's serial counts only after it has been seen to change. The order also sends a replica back to the primary, by the rule of [F2406](F2406-beginning-anew-after-the-primary-moved-on.md). The status names a standby that is passed over.

**Cost.** After such an order, if all replicas restart while the primary is dead and the standby is ahead, they wait for its next version, with an alarm.

**Test.** `TestBeginningAnewBringsBackNoOldZoneOfTheStandbys`.

The rule of [F2497](F2497-an-old-zone-came-back-after-an-order.md) has since replaced this fix's way to tell which server is old.
