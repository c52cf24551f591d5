# F3560: a relay could make up the keepers of a draft

**Found by** reading the first build with deliveries. No release has it.

**How it shows.** Lying relays withhold the certificate of statement N, so their members still keep its draft. When draft N + 1 comes, the relays send the members
statement N again, with the signature and the nonce of N + 1. The leader counted the answers for N + 1, and stamped it, although only the relays had it. A later leader could then stamp another statement at that number.

**Cause.** A tag covered the draft's signature and nonce, and relied on the signature to cover the statement. But a witness checks no signature of a draft that it already keeps.

**Tests.** `TestATagForAnOlderDraftCountsForNothing`.

**Fix.** A tag covers the nonce and the statement itself. Its key belongs to one ballot.
