# F3984: a server could hide that a log is private

**Found by** [the third independent test of the private log](../testing-the-private-log.md#the-third-attempt). No release has it.

**How it shows.** Someone reads a private log, and forgets `--oracle`. Asked for the apex, the server hides all of the snapshot, or answers from an empty statement. The client's `Lookup` then proves any name absent, so `halden lookup` does not refuse the log.

**Cause.** A proof without an SOA record was taken for that of a log without a zone, in which every name may be asked for.

**Tests.** `TestAServerThatHidesAPrivateLogsApexProvesNothingAbsent`.

**Fix.** Such a proof counts only if it shows a name outside `invalid.`, or an empty snapshot that is no older than the client's mark. For a snapshot without an apex, servers show one name.
