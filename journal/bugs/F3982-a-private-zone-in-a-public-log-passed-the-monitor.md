# F3982: a private zone in a public log passed the monitor

**Found by** [the third independent test of the private log](../testing-the-private-log.md#the-third-attempt). No release has it.

**How it shows.** The registry of a public log adds the apex `test.invalid.`, with a key and an entry for `bank.test.` `halden verify` takes a proof with that name's pass, and prints the false records. The owner's monitor says nothing.

**Cause.** This mirrors [F3874](F3874-records-in-the-clear-passed-a-private-monitor.md). A public log's monitor did not know that readers can now take a log for a private one.

**Tests.** `TestAPrivateZoneInAPublicLogIsAnAlarm`.

**Fix.** A public log's monitor raises an alarm for a private log's key, in an edit or in the snapshot with which a whole monitor begins.
