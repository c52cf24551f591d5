# F2681: under a later roster, one lying server stopped `history`

**Found by** a model testing the clients.

**How it showed.** Roster 2 was pinned, and one of two servers spoiled the key's name in each certificate. `halden history` asked for an earlier roster, in ten runs of ten.

**Cause.** A statement from before the pinned roster is taken without its own certificate, and so has no date. Any statement whose certificate named no known key counted as such.

**Fix.** The statement itself names its roster. If that is the pinned one or a successor, the server is passed over.

**Cost.** None.

**Test.** `TestAServerCannotPassAStatementOffAsOneOfAnEarlierRoster`, which failed before.
