# F2254: each bare connection to the TLS port was a warning

**Found by** a model testing the operator's tools.

**How it showed.** 2,000 checks by a balancer made 2,000 lines.

**Cause.** The HTTP server logs every failed handshake.

**Fix.** Those lines are left out.

**Cost.** A client's trouble with TLS shows only at the client.

**Test.** `TestABareConnectionToTheTLSPortIsNotLogged`.
