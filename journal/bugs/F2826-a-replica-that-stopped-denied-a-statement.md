# F2826: a replica that was stopped denied a published statement

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A replica was one statement behind, and a reader was waiting there for the leader's word. The replica got SIGTERM, and said 404 of a statement that had been confirmed. So it did to a reader that half-closed its connection. Release 7 does the same.

**Cause.** A request that was ended while it waited got the result of its last look at the ledger.

**Fix** ([`wait.go`](../../internal/net/readapi/wait.go)). It gets 503. The other waits for readers did that already.

**Cost.** A follower that waits at a node that stops gets 503 in place of 204.

**Test.** `TestARequestThatIsEndedGetsNoDenial`.
