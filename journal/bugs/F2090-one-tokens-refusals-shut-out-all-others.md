# F2090: one token's refused changes shut out all undated ones

**Found by** a model testing the authority, and a model testing the clients.

**How it showed.** After 70,000 refusals, every change without `Halden-Sent` got 503 for ten minutes.

**Cause.** A leader remembers 65,536 refusals. Once it has forgotten one, it judges no copy that may be older.

**Fix.** A named token gets no more refusals than it leaves room for, and a quarter of the memory is kept from them. A horizon for each token would have been lost with the leader, since the orders do not say whose a refusal is.

**Cost.** After about 24,000 refusals in twelve minutes, a token's bad changes get 503 with the reason, in place of 422. Its good ones pass.

**Test.** `TestOneTokensRefusalsShutOutNoOther`.
