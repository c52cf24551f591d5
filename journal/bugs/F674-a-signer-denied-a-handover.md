# F674: a signer of a handover said 404 of `/handover/G` and `/roster/G`

**How it showed.** A tester of F602's fix cut a witness off between its piece and the certificate of a handover. `/statement/N` said 503, and those two paths said 404 (B10).

**Cause.** They asked only the ledger.

**Fix** ([`wait.go`](../../internal/net/readapi/wait.go)). Any statement past the head may be the handover. So a node denies a later generation only once its ledger has all that it may have signed, or knew to be published, when it was asked. It asks others for up to 2 s, and then says 503.

**Cost.** The 404 for a generation that does not exist waits for the open round. While the log is stopped, a signer says 503 in its place.

**Tests.** `TestASignerDeniesNoHandoverThatItMayHaveSigned` failed before and passes now.
