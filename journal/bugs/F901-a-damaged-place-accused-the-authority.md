# F901: one wrong bit in a client's place accused an honest authority

**How it showed.** A tester of the clients flipped a bit of the root in the file of `halden monitor`, and in that of `halden follow`. Both said that the log had forked, and ended with status 3 (D62).

**Cause.** That checkpoint is kept without its certificate or a checksum, and any mismatch with it was a fork.

**Fix.** If the client's signed mark is at least as far, and the statement agrees with that, the place is called damaged, with status 1 (`Client.Resume`). No file changes.

**Cost.** None. Whoever deletes the mark, keeps the place, and lets another command take a mark from a fork, is told of damage and not of that fork.

**Tests.** `TestADamagedPlaceAccusesNobody` failed before and passes now. So does the tester's case.
