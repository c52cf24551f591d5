# F2364: a busy Unbound still denied a new DS record

**Found by** a model testing the fixes to the clients.

**How it showed.** With a few questions a second about other absent names, a DS record that was published 11 s before got NXDOMAIN.

**Cause.** [F2053](F2053-a-ds-record-denied-from-the-cache.md) gave the SOA record of a denial a TTL of 0. But such a record stays until the second ends, and each denial renews it.

**Fix.** Unbound's file also has `neg-cache-size: 0`. The denial that brings the SOA record then pushes out all earlier ones.

**Cost.** The setting holds for all zones, so Unbound may ask once more for the DS record of an unsigned delegation. An operator's `cache-min-ttl` keeps the last denial in use for that long, as it does any record.

**Tests.** `TestABusyUnboundDeniesNoDSRecordFromAnotherNamesDenial`, which failed before.
