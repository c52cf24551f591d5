# F3781: a second apex hid a change from the owner

**Found by** [an independent test of the private log](../testing-the-private-log.md). No release has it.

**How it shows.** The registry of `test.` adds an apex `invalid.` to its log, which is the private log of the root, with the same key. Below that, `bank.test.` has a second entry. Light resolvers and `halden lookup` read that one, and the owner's monitor reports nothing.
A second apex beside the first, whose name comes first in the trie, had a whole monitor read the wrong zone from its next change on. It reported no later change.

**Cause.** Readers remembered the key, and not the zone. The monitor did not watch the names above the log's apex, and found the apex anew in each snapshot.

**Tests.** `TestASecondApexAboveTheLogsIsAnAlarm`, `TestASecondApexBesideTheLogsHidesNoChange`.

**Fix.** A reader remembers the zone with the key, and refuses another. The monitor keeps to that zone, and raises an alarm for an SOA record above its apex.
