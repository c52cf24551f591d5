# F2366: after any `halden serial`, a restart holds back the standby's version

**Found by** a model trying to break the clients' fixes.

**How it shows.** The primary is dead, the standby is ahead, and all replicas restart. They raise an alarm, and publish only the standby's next version.

**Cause.** The fix of [F2057](F2057-beginning-anew-brought-back-the-standbys-zone.md) believes only a serial that it has seen change.

**Fix.** [The order](../what-the-serial-order-states.md) says when that doubt has ended: once the highest serial has reached the one that the operator replaced, or a replica has seen both servers without an old serial.

**Cost.** One more order after each `halden serial`.

**Test.** `TestAnOldOrderHoldsBackNoVersionOfTheStandbys` and `TestAStandbyThatHasBegunAnewIsBelievedAfterARestart`.

**Still open.** The doubt also used to end once the new serials had reached the replaced one. That [published an old zone](F2497-an-old-zone-came-back-after-an-order.md), and was taken out. So after a restart of all replicas, a server that has moved on is held back, with an alarm, if none has seen both in step since the order. That goes for a sound primary whose standby is dead, too. `TestAnOldOrderHoldsBackNoVersionOfTheStandbys` is expected to fail.
