# F16: one failed read at the start made a node give up its history

**How it showed.** A ledger with limits failed once to open its state. It started from nothing, took itself for new at its next jump, and raised its
floor to the last 600 statements.

**Cause.** Opening took any error for damage, here and wherever it read a preface, a statement or a roster.

**Fix.** Opening does without what is damaged or missing, and fails if any read does. `disk.Watched` notes the failures, so no path can swallow one.
The same now holds for a witness's evidence, a replica's full certificates and the resolver's record of what it has served, which a failed read would
have had replaced or forgotten.

**Cost.** A node with a sector that always fails no longer starts by itself. The error names the file, and for the ledger the way out.

**Tests.** `TestBugOneFailedReadGivesUpAllRetainedHistory`, `TestAFailedReadAtTheStartLosesNothing`,
`TestAReplicaDoesNotStartWithoutAFileThatItFailedToRead` and `TestAFailedReadIsNoLossOfWhatWasServed` fail without the fix.
`TestOneFailedReadLosesNoHandover` now opens a second time if its failure falls in the first; it demands the same afterwards.

**Attack.** A second reader went through the reads of opening, and found nothing. With the check of failed reads taken out, `TestErrorsAreNotDamage` fails.
