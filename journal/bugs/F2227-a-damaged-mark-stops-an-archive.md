# F2227: a damaged mark kept an archive from starting

**Found by** a model testing the clients and connectors.

**How it showed.** One byte changed in `mark`. The archive said "remove it" of a folder that has the whole log.

**Cause.** Any fault in the client's files ended the start, though they only repeat the ledger.

**Fix.** The archive removes the mark and the stored handovers, and fetches them again. It still follows from its ledger's head, so it takes no other log.

**Cost.** None.

**Tests.** `TestADamagedMarkIsFetchedAgain`, which failed before.
