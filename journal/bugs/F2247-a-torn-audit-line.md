# F2247: after a full disk, an audit line was glued to a torn one

**Found by** a model testing the operator's tools.

**How it showed.** The line of the next piece read as another number's.

**Cause.** A write that the disk cut short was left in the file.

**Fix.** Such a write is taken back, and a line that does not follow a newline gets one.

**Cost.** A few more system calls for each piece, with an audit log.

**Test.** `TestEachAuditLineBeginsALineOfTheFileThatHasTheName`.
