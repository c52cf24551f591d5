# F2520: a restart in an outage takes the zone from an Unbound with a stub zone

**Found by** a model testing the fix of F2052, which caused it.

**How it showed.** With the log out of reach, `halden resolver` was restarted, as its guide advises. Unbound then answered SERVFAIL, though the zone was on disk. With a copy of its own it had gone on.

**Cause.** An old disk looks intact, so nothing was answered before a head had been seen.

**Fix.** The mirror names the zone that was last served. If that is the stored zone, and it meets the policy, Unbound is answered from it at once, for as long as a copy would last. Transfers still wait for a head. The shipped unit has a mirror.

**Cost.** While it catches up after a start, it answers from the last zone, as a copy would.

**Still open.** Without `HALDEN_MIRROR`, or after a crash that came before the last served zone was stored, Unbound gets SERVFAIL until the log is in reach. To answer from that disk could bring back a name that had been taken down.

**Tests.** `TestAfterAStartUnboundIsAnsweredOnlyFromTheZoneLastServed` failed before. `TestBugAStartThatNoMirrorVouchesForTakesTheZoneFromUnbound` is expected to fail.
