# F2324: an audit log in a pipe lost every line

**Found by** a model that tried to break the fixes to the witness.

**How it showed.** The reader of a FIFO got its end, and the witness signed on. It came with the first fix of [F2248](F2248-a-rotated-audit-log.md), before any release.

**Cause.** The file was opened for reading too, and closed after each line.

**Fix.** It stays open, for writing only, until its path names another file.

**Cost.** None.

**Test.** `TestAnAuditLogInAPipeStaysOpenAndFailsWithoutItsReader`.
