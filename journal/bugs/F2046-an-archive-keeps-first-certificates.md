# F2046: an archive kept first certificates for full ones

**Found by** a model testing the clients.

**How it showed.** A cache passed first certificates off as full. The honest archive, 300 ms further away, had the full ones. Readers with a policy got nothing.

**Cause.** Each server was asked once, when the honest one still said 503, and never again.

**Fix.** A server that lacks the certificate is asked for 4 s, by [the rule](../the-slowest-server-is-heard-out.md). And 5 s after taking a new certificate that lacks a witness, the archive asks once more, and serves a fuller one in its place.

**Cost.** While a witness is absent, an archive asks each server twice for each statement. A server that begins to hang can delay full certificates by 10 s, once.

**Tests.** `TestAFullCertificateIsAwaitedFromAServerThatLacksItYet` and `TestAFullerCertificateReplacesTheOneThatWasTaken`, which failed before.
