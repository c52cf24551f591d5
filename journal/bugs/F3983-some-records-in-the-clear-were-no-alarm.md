# F3983: some records in the clear were no alarm

**Found by** [the third independent test of the private log](../testing-the-private-log.md#the-third-attempt). No release has it.

**How it shows.** The registry publishes `remove bank.test.` in its private log. That changes nothing, but a proof shows it as an edit of the name, and no monitor raises an alarm. Nor does a whole monitor that begins after records were written in the clear.

**Cause.** The fix of [F3874](F3874-records-in-the-clear-passed-a-private-monitor.md) looked only at edits that give records.

**Tests.** `TestARemovalInTheClearIsAnAlarm`, `TestANewWholeMonitorFindsRecordsInTheClear`.

**Fix.** Any edit outside the log's apex is an alarm. A whole monitor also searches the snapshot with which it begins.
