# F130: many restored disks at once stop the log

**How it showed.** It is the price of narrowing [F36](F36-an-old-disk-signs-twice.md). In the simulator, with 40 witnesses, `amnesia` publishes 133 statements instead of 150: the 15% that are rolled back at 50 s still sit out when
15% more find their disks full at 80 s, so the log waits until 100 s. The lab now covers 123 of its ticks, and none is late. `witness-rollback-storm` stops for good. So does `handovers-and-lost-disks`, which rolls back 8% every 11 s beside 10% of liars. It covers 107 ticks just before the commit that brought this rule, and 41 with it.

**Cause.** A witness that has proof that its disk is old knows no more than one with an empty disk. It sits out as long, and [F78](F78-sit-outs-stop-the-log.md) applies to it.

**Tried.** The model shows that neither the 15 s nor the 16 statements can be less. Giving the sit-out up when the log stands still would let a dishonest authority end it by waiting. Overlooking the certificates below the head would overlook
nearly every real restore, since a witness that was down is not in the newest. A second signature is worse than a wait, so the rule stays.

**Cost.** The lab allows a rolled-back witness what it allows a wiped one. In the simulator's storms, whose faults are unchanged, operators end such sit-outs in the calm, and the ticks are timed as before.

**Tests.** `handovers-and-lost-disks` is listed as expected to fail. `fewer-lost-disks` is the same with 3% at a time, and must pass.

**Still open.** A witness that finds that it was restored from a backup sits out for about 35 s, and if that leaves fewer than 1,400, the log stops until others return or operators run `halden witness end-sit-out`. Restore a few witnesses at a time.
