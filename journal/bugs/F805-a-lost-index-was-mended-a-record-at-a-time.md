# F805: a lost index was mended one record at a time

**How it showed.** A tester deleted a witness's `ledger.index.0`. After 40 s, 24 consistency proofs were still 503.

**Cause.** A record became a hole only when somebody failed to read it. A proof stops at the first hash that it lacks, so it needed a request and a fetch for each. What nobody asked for was never fetched, and a replica told the others that it had it.

**Fix.** At its start the ledger lists as holes all numbers that no volume of the index reaches. A place that is found to be zero lists the 128 numbers of its page.

**Cost.** A start asks for the size of each volume: 480 for each year of the log. The records are fetched again, although the old ones are still in the history.

**Tests.** `TestAllThatTheIndexHasLostIsAHole` fails without the fix.
