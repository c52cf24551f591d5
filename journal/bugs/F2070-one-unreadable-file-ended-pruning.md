# F2070: one unreadable file ended all pruning, and all was "well"

**Found by** a model testing the nodes' storage.

**How it showed.** Reads of a witness's oldest file of history failed. It had 11 MB with a limit of 1, while its status said 0.85.

**Cause.** The sweep stopped at its first error, and always began with that file. It reads a file before it deletes it, because that is the only list of its batches.

**Fix.** An error with one file holds up no other. If a pruned file cannot be read, every number below the floor is tried for a batch, and the file is deleted.
A replica keeps that one file and tries again at each sweep, since its hashes may be the only copy.

The step before had the same fault: a file with hashes that must stay kept the floor from rising, with only a warning. To go on would lose them, so at the second failure the node exits and names the file.
So it does for an unreadable page of the index, which failed every save.

**Cost.** One call to the file system for each statement of the log, once in a process that meets such a file. A replica's status does not count the file that it keeps, of about 64 MiB at most.

**Tests.** `TestAnUnreadablePrunedFileHoldsUpNoOther`, `TestAFileThatKeepsALedgerFromPruningIsReported` and `TestAFileThatKeepsALedgerFromSavingIsReported`.
