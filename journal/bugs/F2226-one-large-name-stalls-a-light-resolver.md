# F2226: one large name stalls a light resolver over HTTP/2

**Found by** a model testing the clients and connectors.

**How it shows.** With a server 100 ms away, 100 questions a second below one large name make about 40% of all others fail.

**Cause.** Large proofs are read one at a time, through a window of 64 KiB. Those that wait fill the 32 places.

**Still open.** Not attempted. A larger window costs memory, which [F2230](F2230-a-light-resolver-passes-48-mib.md) lacks.

**Test.** `one-large-name-stalls-a-light-resolver-over-http2`, in `review/findings`, is expected to fail.
