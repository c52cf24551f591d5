# F2652: a hoster's spare address held up every change

**Found by** a model testing the gate.

**How it showed.** A million delegations had a hoster's two servers. To remove the address of one took 57 s, and other changes waited.

**Cause.** The fix of [F2106](F2106-one-cut-hides-most-delegations.md) read each customer, and did so again once other changes had passed.

**Fix.** The index groups the customers that have the same servers, and a group that is not harmed is passed over. A delegation with a server outside the zone is left out, and a count ends once it is over both the limit and 4,000.

**Cost.** Not measured apart from that of the index, which is in [F2106](F2106-one-cut-hides-most-delegations.md).

**Still open.** Customers who each have other servers, all within the zone, are still read one by one. If they are over 4,000, other changes wait for the second reading: that took 28 s for a million on a loaded machine, and 0.7 s more for 300,000.

**Test.** `TestAHosterLosesOneOfTwoAddressesAtOnce`. `TestBugCustomersWithServersOfTheirOwnHoldUpOtherChanges` is expected to fail.
