# F3783: a light monitor missed a hijack under a new key

**Found by** [an independent test of the private log](../testing-the-private-log.md). No release has it.

**How it shows.** A light monitor is off from the announcement of a key until after the switch. The new entry of a name server has a false address, which is put right after the switch. The monitor reports a routine change of key, and the true records.

**Cause.** It did not have the entries under the new key, and servers prove only the head.

**Tests.** `TestAHijackUnderANewKeyIsNotPassedOverByAMonitorThatCatchesUp`.

**Fix.** It raises an alarm that it could not read those statements, and names `halden history`, which can.
