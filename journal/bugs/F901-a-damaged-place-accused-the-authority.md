# F901: one wrong bit in a client's place accused an honest authority

**How it showed.** A tester of the clients flipped a bit of the root in the file of `halden monitor`, and in that of `halden follow`. Both said that the log had forked, and ended with status 3 (D62).

**Cause.** That checkpoint is kept without its certificate or a checksum, and any mismatch with it was a fork.

**Fix.** If the client has a signed mark, and the statement agrees with that, the place is called damaged, with status 1 (`Client.Resume`). No file changes.

**Cost.** None. Whoever deletes the mark and keeps the place is told of a fork only by the first run that meets it.

**Tests.** `TestADamagedPlaceAccusesNobody` failed before and passes now. So does the tester's case.

**Attack.** A tester found that a monitor without a mark took one from a true fork before it looked at its place, and so called that damaged; the test has that case now. And a place whose number had grown past the mark still accused the log.
