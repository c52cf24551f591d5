# F2202: two witnesses that were cut off together stayed ready

**Found by** a model that checked a record of clients' requests.

**How it showed.** Both kept `/readyz` at 200, 40 statements behind.

**Cause.** Any message counted as being in touch, even the gossip of a peer that was as stale.

**Fix.** It takes a new statement, a replica, or most of the first 32 peers of the sample.

**Cost.** While no replica speaks, a witness asks those peers every 10 s.

**Test.** `TestWitnessesThatAreCutOffTogetherAreNotReady`.
