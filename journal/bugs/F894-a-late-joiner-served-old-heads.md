# F894: a witness that joined at a later handover answered before it had caught up

**How it showed.** A tester of the core wiped a witness that the third roster was the first to list. On its way through the log it said that it was ready, gave old heads, and said 404 of a published certificate. It did so at its first start too (B10, B27).

**Cause.** A witness that no roster has listed has no sample to ask, and took any move of its head for news. It cannot verify a later roster's certificates, so it saw no lag either.

**Fix.** That move must be to a statement that is fresh.

**Cost.** Such a witness with a clock over 5 s ahead serves nothing until a roster lists it.

**Tests.** `TestAWitnessThatIsNotListedYetServesNoOldHead` failed before and passes now. So do both of the tester's cases.
