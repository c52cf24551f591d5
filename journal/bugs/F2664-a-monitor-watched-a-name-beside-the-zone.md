# F2664: a monitor watched a name beside the zone

**Found by** a model testing the clients.

**How it showed.** The list had `shop`, as the file of `tld.` spells it. The monitor watched `shop.`, and exited with 0 through a hijack of `shop.tld.`.

**Cause.** A name without records may be watched, and nothing asked whether it could ever have any.

**Fix.** A pass that has such a name reports the changes of the others, and then fails, naming it and the zone.

**Cost.** Whoever lists names of several zones for one log must split the list. A light monitor without a name in the zone makes one more request.

**Test.** `TestANameBesideTheZoneIsNotAllWell`, which failed before.
