# F63: a token for one name took gigabytes of a replica's memory, and any number of connections

**How it showed.** A body of 64 MiB took 1.3 GiB before it was refused, and 800 connections with one token all stayed open.

**Cause.** A body was charged by its size, but as edits it takes up to 78 times that. A connection that had shown a token was charged to
nobody.

**Fix.** A token for some names is charged 128 times the size of every body, so it may send 2 MiB at once. Edits as text are counted while
they are read, as binary ones were. Each token's connections are bounded: see [F1350](F1350-receipts-were-cut-off.md).

**Cost.** A token with `--only` must split a change of over 2 MiB. A token for the whole zone must be able to send a whole zone, and is
still charged by size alone; the threat model says what that can take.

**Tests.** `TestBugALimitedTokenTakesGigabytes` and `TestBugOneTokenHoldsAnyNumberOfConnections`, which first showed it, failed before and
pass now. `TestNoBodyGrowsPastItsCharge` holds the factor.

**Attack.** A second reader looked for a way to spell one token as many, or to put many requests on one connection, and found none. A token for the whole zone is still bounded, only more loosely.
