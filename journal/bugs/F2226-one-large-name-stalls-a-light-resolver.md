# F2226: one large name stalled a light resolver over HTTP/2

**Found by** a model testing the clients and connectors.

**How it showed.** With a server 100 ms away, 100 questions a second below one large name made about 40% of all others fail.

**Cause.** Large proofs are read one at a time. Through a window of 64 KiB each turn took round trips, and those that waited filled the 32 places.

**Fix.** A light resolver speaks only HTTP/1.1, with which a proof arrives in the kernel's buffer while it waits. A larger window would have put it in the heap. With no pings to show dead connections, it closes the idle ones when a question runs out of time.

**Cost.** Up to 32 connections to a server in place of one, each with its handshake.

**Tests.** `TestALightResolverDeclinesHTTP2`, which fails with HTTP/2 allowed. In the tester's script, none of 240 questions fails.
