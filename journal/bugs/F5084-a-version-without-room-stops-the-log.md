# F5084: a version for which no replica has room is published, and then the log stops

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** Each replica has a disk of 60 MB, and the primary makes a version of 72 MB. It is published, and no later statement comes. The log goes on within a second once the disks are larger.

**Cause.** A copy of a batch that was only tried counts as held, so the gate takes the batch. The ledger cannot write it, and the leader publishes nothing after a statement that it has not written.

**Fix.** A batch is taken only once a replica in touch has saved it. A ledger keeps that very file, so it needs no more room for it. If every replica has tried in vain, the sender gets 503 at once, and is told to make room.

Playing the story for longer showed three more ways to the same halt:

- The pages of the primary's version, which a replica holds for as long as it is offered, took all the room. Work that spills now leaves 32 MiB, and keeps the rest in memory.
- A batch that only just fitted left no room for later statements. Its file is now written only if it leaves as much again, up to 32 MiB.
- A version that fitted nowhere was overtaken by small changes, and so got a turn for which those waited 88 s. Only a version that a replica has saved gets a turn.

**Cost.** A large change needs up to 32 MiB more room than it did. One that no replica can save waits, even if the ledgers had room for it.

**Tests.** `TestAChangeIsTakenOnlyIfAReplicaHasSavedIt`, `TestABlobIsSavedOnlyIfItLeavesRoom`, `TestWorkThatDoesNotFitLeavesRoomForTheLog` and `TestAWholeZoneThatNoReplicaHasSavedHoldsNoOthersUp`. The story `a-version-without-room-stops-the-log` first showed it.
