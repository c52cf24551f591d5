# F2381: evidence from before the pinned roster was called false

**Found by** a model that read the clients, as a lead.

**How it showed.** A monitor had the roster after a change of key. Of true evidence against the old key, it said that the evidence "proves nothing".

**Cause.** A signature by a key that the client lacks was taken for a false one.

**Fix.** If there are rosters before the pinned one, it says that the evidence cannot be judged without them. The exit status stays 0, for any server can make up such a file.

**Cost.** None.

**Tests.** `TestEvidenceFromBeforeTheRosterIsNotCalledFalse`, which failed before.
