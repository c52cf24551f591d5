# F2248: lines were lost after the audit log was rotated

**Found by** a model testing the operator's tools.

**How it showed.** The log was renamed and compressed, and all later lines went to a deleted file.

**Cause.** The file was opened once.

**Fix.** It is opened again when its path names another file.

**Cost.** See [F2247](F2247-a-torn-audit-line.md).

**Test.** `TestEachAuditLineBeginsALineOfTheFileThatHasTheName`.
