# F3562: a relay could keep a witness out of full certificates

**Found by** teaching the lie `swallow` to withhold drafts, in the first build with deliveries. No release has it.

**How it shows.** Four lying relays of 200 witnesses pass on no draft. Their members were left out of 8 to 13 full certificates in a row, so a client whose policy names one of them stops.

**Cause.** Changes that ride in a draft are in no segment, and not in the proposal. A witness that misses the draft fetches them in the round, and the certificate comes before it can sign.
The leader asked such a witness directly for its piece, but left its next draft to the same relays. A group without a proven relay got no draft at all.

**Tests.** `TestALyingRelayCannotKeepAWitnessOut`, and `TestARelayThatWithholdsOnlyDraftsCannotKeepAWitnessOut`.

**Fix.** The leader itself sends a draft that has changes to each witness whom the relays have failed in the last three rounds, and to each group without a proven relay.
If too many are such, the draft goes directly to all, in one packet.

| the leader sends the draft to | left out in a row, worst of 6 seeds | the leader's ms and KiB a statement, in `steady`, simulated | median wait |
| --- | --: | --: | --: |
| only those without a key | 13, of 3 seeds | 60.1; 761 | 248 |
| also those failed in the last round | 6 | 62.5; 837 | 247 |
| also those failed in the last three rounds (chosen) | 2 | 65.8; 937 | 245 |
