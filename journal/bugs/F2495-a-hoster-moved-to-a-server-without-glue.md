# F2495: a hoster's move to a server without glue passed the gate

**Found by** a model testing the operators' tools.

**How it showed.** `replace hoster.tld. NS ns.hoster.tld.` with no glue stranded 1,000 of 1,051 delegations, and was published.

**Cause.** The gate looked for stranded delegations only after the loss of an address or of a delegation.

**Fix.** It also looks when a delegation moves to servers that a resolver cannot find.

**Cost.** Such a change reads the names of about 160 others.

**Test.** `TestAHosterCannotMoveToServersThatNobodyFinds`.
