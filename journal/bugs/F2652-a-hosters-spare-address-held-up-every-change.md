# F2652: a hoster's spare address held up every change

**Found by** a model testing the gate.

**How it showed.** A million delegations had a hoster's two servers. To remove the address of one took 57 s, and other changes waited.

**Cause.** The fix of [F2106](F2106-one-cut-hides-most-delegations.md) read each customer, and did so again once other changes had passed.

**Fix.** The index groups the customers that have the same servers, and a group that is not harmed is passed over. A delegation with a server outside the zone is left out, and a count ends once it is over both the limit and 4,000.

**Cost.** Not measured apart from that of the index, which is in [F2106](F2106-one-cut-hides-most-delegations.md).

**The second reading.** Customers who each have other servers, all within the zone, are still read one by one, in the background. If they were over 4,000 and any change passed meanwhile, they were read again while all other changes waited: 28 s for a million on a loaded machine.
Now the gate keeps the count of the first reading. It adds each name that may rely on what the passing changes have touched, and takes the change if that sum is within the limit.
It reads them again only if the sum is over the limit, if those names are over 4,000, or if the zone's own servers have changed: then the verdict may really differ.

**Tests.** `TestAHosterLosesOneOfTwoAddressesAtOnce`, `TestCustomersWithServersOfTheirOwnAreReadOnce` and `TestChangesThatPassALongReadingCountForIt`.
