# F2661: Unbound fails for the zone's own NS records

**Found by** the author of the fix of [F2050](F2050-unbound-asked-the-zones-own-servers.md), whose cost it is. It concerns a stub zone, whole or light, and no copy.

**How it shows.** `dig tld. NS` gets SERVFAIL, unless the zone is the root. So do `tld. ANY`, and NS for an alias of the apex. Names in and below the zone resolve.

**Cause.** With those records in its cache, Unbound asks the servers that they name when a child fails. So halden withholds them.

**Tried.** Unbound keeps even a record with a TTL of 0 until the second ends. [The other options](../what-unbound-may-cache.md) give stale answers, or cache nothing below the zone.

**Fix.** Behind [the guard](../setting-the-guard-up.md) Unbound may ask those servers, for the log answers in their place. So it gets the records.

**Test.** `TestAnswersAreRightForZonesThatACopyWouldSpoil`.
