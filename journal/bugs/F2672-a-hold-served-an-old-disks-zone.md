# F2672: a version that was held back left an old disk's zone in service

**Found by** a model testing the fix of [F2521](F2521-unbound-with-an-older-file-dropped-the-zone.md), which caused it. No release had it.

**How it showed.** In a zone with ZONEMD, a record was set aside, and then a name was removed. The machine booted on a backup from before both. BIND or Unbound, with this release's file, had the name again, and cached it. The same came of a machine that had only been off. With `--every`, the old zone stayed until the next poll.

**Cause.** Such a version waits until each DNS server has been seen, and none is seen before a zone is served. So every start held it back, and served the stored zone in its place. A held version was looked at again only at the next statement or poll.

**Fix** (`digest.go`). Nothing is held back for its digest until the resolver has caught up. A version that is held later is offered as soon as the DNS servers allow, also between polls.

**Not chosen.** To hold if the mirror names the stored zone. That is no old disk, but after a long stop a DNS server that starts would still cache names that were removed hours ago.

**Cost.** F2521 is open again for a resolver that restarts.

**Tests.** `TestAStartHoldsNothingBackForItsDigest` and `TestAHeldVersionDoesNotWaitForTheNextPoll`.
