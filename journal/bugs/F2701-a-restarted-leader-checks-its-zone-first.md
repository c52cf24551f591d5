# F2701: a restarted leader checks a signed zone before it takes a change

**Found by** the author of the check of large zones, in [a race against Knot](../the-slow-changes-of-a-large-zone.md#after-a-restart).

**How it shows.** All replicas restart. Statements go on, but without changes: for up to 23 s with 850,000 signed names, and in the simulator for 8 s with 300,000.

**Cause.** The gate judges a change by indexes of the zone, which are only in memory. To make them it reads the whole zone, and checks every signature unless it has passed that very zone before.

**Still open.** Indexes on disk would end it, and were not built. Restart replicas minutes apart.

**Test.** `a-restart-with-a-large-signed-zone` in `review/findings` is expected to fail.
