# F2514: a cut within a statement cost the whole zone

**Found by** a model testing the clients.

**How it showed.** The link fell silent for 40 s just as a batch was fetched. The resolver then fetched the whole zone.

**Cause.** The fix of F2049 knew a cut only by a failed request for the head, and that request outlasted the cut.

**Fix.** Replay is given up only when a published statement has failed twice, with a head had in between.

**Cost.** A second more if all servers refuse the statement, and 30 s more if they hang on it.

**Test.** `TestACutWithinAStatementCostsNoSnapshot`, which failed before.
