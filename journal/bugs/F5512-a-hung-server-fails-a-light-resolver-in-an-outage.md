# F5512: while the log stands still, one hung server fails a light resolver for 10 s

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** The log has stopped, and one of the resolver's servers hangs. Questions get SERVFAIL for 10 s.

**Cause.** The resolver asks every server before it uses a statement that is over 10 s old, so that one honest server is enough.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
