# F2647: a server with the new zone was held back

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** After a restart, a standby with the published records under another serial was never believed. Nor were two servers that had begun anew with one zone, at the serials 1 and 2.

**Cause.** Both came with that rule. A replica that had not read the last version in the log was unsure of the highest serial, and two servers were alike only under one serial.

**Fix.** A believed server that has the highest serial makes that sure. Two servers that have both gone back need only have the same records.

**Cost.** None is known.

**Tests.** `TestAStandbyUnderAnotherSerialIsComparedAfterARestart` and `TestTwoServersMayBeginAnewAtDifferentSerials`.
