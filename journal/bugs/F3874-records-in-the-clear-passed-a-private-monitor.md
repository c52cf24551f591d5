# F3874: records in the clear passed a private monitor

**Found by** [the second independent test of the private log](../testing-the-private-log.md#the-second-attempt). No release has it.

**How it shows.** The registry adds `bank.test. NS ns.thief.` to its private log as it is. A reader that was told that the log is public gets that record with a valid proof, and the owner's monitor says nothing.

**Cause.** The monitor read only the names below and above the log's apex.

**Tests.** `TestRecordsInTheClearAreAnAlarm`.

**Fix.** A statement that gives records to any name outside the log's apex is an alarm.
