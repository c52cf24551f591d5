# F2005: the record of another log could be imported

**Found by** a model that played suspected losses on real processes.

**How it showed.** An operator of two logs mixed up the files in a move. The witness signed twice.

**Cause.** A record did not name its log.

**Fix.** `record-owner` does, and goes along in an export. `import` refuses the record of another log, key or witness, and keeps the file. A start refuses one of another log before the mirror hears of it. In the export of an earlier release the votes name the log, and without any the witness sits out.

**Cost.** An earlier release cannot import what this one exports.

**Test.** `TestTheRecordOfAnotherLogIsRefused`.
