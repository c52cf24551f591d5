# F5100: the doctor says "reached" of another witness's address

**Found by** a model following the witness's guide, in 0.8.0.

**How it shows.** An operator copies a colleague's command with its `--address`. The doctor says that the replica reaches this witness there.

**Cause.** The replica's probe does not ask who answers.

**Fix.** The probe also asks for the node's name, and the doctor fails if that is another's. It needs no new packet: every release names itself when it refuses a packet of an unknown version.
The doctor's check of the replicas had the same fault, and now compares names too. With a replica of 0.8.0, which gives no name, it says that it cannot tell.

**Cost.** Each probe adds one to the node's count of refused packets. The name is not proved, which is enough to find a mistake.

**Tests.** `TestOnlyTheWitnessItselfCountsAsReached`, `TestAWitnessIsNotTakenForAReplica` and `TestANodeTellsItsName`. The story `the-doctor-says-reached-at-another-witnesss-address` showed it.
