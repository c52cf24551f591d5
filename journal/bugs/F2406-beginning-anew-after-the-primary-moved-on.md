# F2406: beginning anew failed if the primary had moved on

**Found by** a model trying to break the fixes.

**How it showed.** The replicas followed the standby, and the primary made version 2 before `halden serial 1`. The standby's old zone was published.

**Cause.** The first fix of F2360 wanted the primary to have exactly the serial that was set.

**Fix.** If the published serial is below the standby's, a replica turns to the primary when that is nearer to the new serial, or is silent while the standby has the old one.

**Cost.** None.

**Test.** `TestBeginningAnewLeavesTheStandbyWhateverComesBetween`.
