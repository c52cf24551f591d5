# F2092: one token's DNAME records hold up every batch

**Found by** a model testing the clients.

**How it showed.** After one bundle of 8,000 DNAME records, in a zone of 300,000 names, the main token's batch was not published in 40 s.

**Cause.** Each takes a look at every name, and the gate had one queue for all slow changes.

**Fix.** Tokens take turns in that queue. A named token also gets no more places at the gate than it leaves free.

**Cost.** The token's own changes are as slow as before.

**Test.** `TestTokensTakeTurnsAtTheGate`.
