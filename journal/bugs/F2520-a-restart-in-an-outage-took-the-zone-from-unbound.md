# F2520: a restart in an outage takes the zone from an Unbound with a stub zone

**Found by** a model testing the fix of F2052, which caused it.

**How it showed.** With the log out of reach, `halden resolver` was restarted, as its guide advises. Unbound then answered SERVFAIL, though the zone was on disk. With a copy of its own it had gone on.

**Cause.** An old disk looks intact, so nothing was answered before a head had been seen.

**Fix.** The mirror names the zone that was last served. If that is the stored zone, and it meets the policy, Unbound is answered from it at once, for as long as a copy would last. Transfers still wait for a head. The shipped unit has a mirror.

A busy zone is stored once a minute, so the mirror also has the changes since then, from which a start after a crash makes that zone again. Past 1 MiB of changes, the zone is stored before it is served. Meanwhile `/readyz` fails, and says that questions are answered: it used to say NOT SERVING.

A model testing that found a gap: after a kill between the offer of a version and its serving, neither it nor the one before was taken. The mirror now names both for that time.

**Cost.** While it catches up after a start, it answers from the last zone, as a copy would. Each version takes a write of up to 1 MiB to memory, and a larger change waits for the disk.

**A resolver that was run by hand** had no mirror, and still lost the zone. On Linux it now keeps one under `/dev/shm`, which no restore reaches. Each user and network namespace has a folder there, which is used only if nobody else can write it.

**After a boot** the mirror is gone, and there are no answers until the log is in reach. That is meant: nothing then tells this disk from an old one, which could bring back a name that had been taken down.

**Tests.** `TestAfterAStartUnboundIsAnsweredOnlyFromTheZoneLastServed`, `TestACrashBetweenTwoZonesLeavesUnboundOne` and `TestARestartInAnOutageKeepsTheZoneButNoOldDiskDoes` failed before.
