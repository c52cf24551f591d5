# F5084: a version for which no replica has room is published, and then the log stops

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** Each replica has a disk of 60 MB, and the primary makes a version of 72 MB. It is published, and no later statement comes. The log goes on within a second once the disks are larger.

**Cause.** A copy of a batch that was only tried counts as held, so the gate takes the batch. The ledger cannot write it, and the leader publishes nothing after a statement that it has not written.

**Still open.** No fix has been tried. The leader could take a batch only once a replica that can lead has saved it, with room for its pages.

**Test.** The story `a-version-without-room-stops-the-log`.
