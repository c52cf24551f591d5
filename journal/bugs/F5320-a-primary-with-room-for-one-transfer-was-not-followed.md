# F5320: a primary with room for one transfer was not followed past a large version

**Found by** a model testing the connectors, after 0.8.0. No release has it.

**How it shows.** BIND has `transfers-out 1`, and makes a version with a long IXFR. The leader fails at every try. With one replica the zone stays old, and with three another replica stands in after 15 s.

**Cause.** The leader begins the AXFR that checks a long IXFR while that IXFR still runs. BIND refused the AXFR, and that error made the leader drop the version.

**Fix.** If the early AXFR has failed, the leader asks again once the IXFR has ended.

**Cost.** A primary that fails every AXFR is asked twice for each try.

**Tests.** `TestAnAXFRThatIsRefusedBesideTheIXFRIsAskedForAfterIt`.
