# F2406: beginning anew failed if the primary had moved on

**Found by** a model trying to break the fixes.

**How it showed.** The replicas followed the standby, and the primary made version 2 before `halden serial 1`. The standby's old zone was published.

**Cause.** The first fix of F2360 wanted the primary to have exactly the serial that was set.

**Fix.** A replica turns to the server that is nearer to the new serial, by the rule of [F2494](F2494-beginning-anew-brought-back-a-stuck-primarys-zone.md).

**Cost.** None.

**Test.** `TestBeginningAnewLeavesTheStandbyWhateverComesBetween`.

The rule of [F2497](F2497-an-old-zone-came-back-after-an-order.md) has since replaced this fix's way to tell which server is old.
