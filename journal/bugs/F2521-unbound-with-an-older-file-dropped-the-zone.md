# F2521: a record that is set aside takes the zone from an Unbound with release 7's file

**Found by** a model testing the fix of F1274, which caused it.

**How it showed.** The program was upgraded, and Unbound still had `zonemd-check: yes`. One registrant's short DS digest then made it drop the whole zone.

**Cause.** Only Halden can check the digest of such a zone. Release 7 held it back, and the new resolver offered it.

**First fix.** The version was held back if a DNS server failed for a name that the new files had. That missed an Unbound that was down, one with the file of version 5 or 6, and a resolver that restarted first.

**Fix.** Such a version waits until each DNS server that `--notify` names has shown that it is BIND, or an Unbound whose file says that the check is off. One that is silent has shown nothing. Meanwhile all have the last zone, and `/readyz` says why.
To leave out the ZONEMD record is no way out: Unbound drops that zone too. A resolver without an earlier version has nothing to keep, as in release 7.

**Cost.** Until then no change reaches that machine's DNS servers, as in release 7. That includes a named server that has been down since the resolver's start.

**What was left.** If the resolver started after such a version was published, it offered it. To hold it back then too served the zone of an old disk ([F2672](F2672-a-hold-served-an-old-disks-zone.md)).

**Final fix.** Behind [the guard](../setting-the-guard-up.md) no resolver takes a transfer, and the file of cb358474 checks no digest. Older files are no longer provided for, so the hold is gone.

**Test.** `TestADigestTakesTheZoneFromNoResolver`.
