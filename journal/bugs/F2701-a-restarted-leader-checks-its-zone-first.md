# F2701: a restarted leader checks a signed zone before it takes a change

**Found by** the author of the check of large zones, in [a race against Knot](../the-slow-changes-of-a-large-zone.md#after-a-restart).

**How it showed.** All replicas restarted. Statements went on, but without changes: for up to 23 s with 850,000 signed names, and in the simulator for 8 s with 300,000.

**Cause.** The gate judges a change by indexes of the zone, which were only in memory. To make them it read the whole zone, and checked every signature unless it had passed that very zone before.

**Fix.** A replica [saves the indexes](../saved-indexes.md) of a large zone, and the old records of each name that changes afterwards. After a restart it reads only those names.

**Cost.** One more synced write for each statement with changes, in the background, and the indexes anew whenever a thirty-second of the zone has changed.
A replica that restarts before the leader has switched to version 8, or within seconds of a re-signing, still reads the whole zone.

**Tests.** `a-restart-with-a-large-signed-zone` in `checker/findings`, and `TestARestartedWatchReadsOnlyWhatHasChangedAndKnowsWhatANewOneDoes`.
