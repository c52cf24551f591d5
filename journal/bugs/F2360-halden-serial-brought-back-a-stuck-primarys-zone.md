# F2360: `halden serial` brought back a stuck primary's zone

**Found by** a model trying to break the clients' fixes.

**How it showed.** The replicas followed the standby, and `halden serial 0` published the primary's old zone.

**Cause.** The first fix of F2057 sent replicas back to any primary that answered.

**Fix.** They go back only by the rule of [F2406](F2406-beginning-anew-after-the-primary-moved-on.md).

**Cost.** None.

**Test.** `TestBeginningAnewBringsBackNoOldZoneOfThePrimarys`.
