# F2363: beginning anew just after a fail-over brought back the old zone

**Found by** a model trying to break the clients' fixes.

**How it showed.** The primary was rebuilt, and the order followed within 10 s. The standby's old zone replaced the confirmed one.

**Cause.** The first fix of F2057 went by the last probe, which had found the primary dead.

**Fix.** The replica asks the primary when it sees the order.

**Cost.** None.

**Test.** `TestBeginningAnewBringsBackNoOldZoneOfTheStandbys`.
