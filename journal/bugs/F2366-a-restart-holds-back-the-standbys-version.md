# F2366: after any `halden serial`, a restart holds back the standby's version

**Found by** a model trying to break the clients' fixes.

**How it shows.** The primary is dead, the standby is ahead, and all replicas restart. They raise an alarm, and publish only the standby's next version.

**Cause.** The fix of [F2057](F2057-beginning-anew-brought-back-the-standbys-zone.md) believes only a serial that it has seen change.

**Fix.** [The order](../which-server-to-believe.md) keeps which servers are believed, each by itself, and an order that lowers nothing casts no doubt.

An earlier fix ended the doubt once the new serials had reached the replaced one. That [published an old zone](F2497-an-old-zone-came-back-after-an-order.md), and was taken out.

**Cost.** Up to three more orders after each `halden serial`.

**Tests.** `TestAnOldOrderHoldsBackNoVersionOfTheStandbys`, `TestAServerThatIsBelievedStaysSoAfterARestart` and `TestAStandbyThatHasBegunAnewIsBelievedAfterARestart`.
