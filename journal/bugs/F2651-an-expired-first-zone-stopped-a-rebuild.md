# F2651: an expired first zone stopped a rebuild

**Found by** a model testing the gate.

**How it showed.** Weeks after its log had begun, a replica with an empty disk exited for the signatures in its first zone, unless it heard of the log within 10 s. So a rebuild at new addresses failed.

**Cause.** The fix of [F2104](F2104-the-first-signed-version-escapes-two-rules.md) made that a fault of the file.

**Fix.** Such a replica runs on, and only refuses to begin a log.

**Cost.** At a new log, the refusal is the leader's complaint, and no exit. `halden dev` says so at its start.

**Test.** `TestAnExpiredFirstZoneStopsNoRebuild`.
