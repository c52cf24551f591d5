# F2009: an order that failed at a cut-off leader undid a later, confirmed one

**Found by** models testing the authority and the operator's tools.

**How it showed.** A revocation, withdrawal or second proposal failed at a leader that had just been cut off. The token or the roster was ordered again at the other replicas, and confirmed. When the old leader came back, it was gone.

**Cause.** Rule 10 of [the design](../one-consensus.md) was wrong. Every leader strikes the nonces that any replica lists as revoked, and a repeated order kept the old nonce. A proposal that replaced another counted as a withdrawal, and only that half came back. The model had no order that undoes another.

**Fix.** [`struck.go`](../../internal/protocol/authority/orderbook/struck.go). The first order of a term that affirms a token or a proposal gives it a new nonce, and an approval is such an order. A replacement strikes nothing. A later revocation also strikes the nonces that the term has replaced.

To drop rule 10 would be simpler. But a revocation that two replicas of three call "in effect" would then be lost whenever the third has gone on alone.

**Cost.** A repeat that changes nothing is now a write at every witness, and is "not yet safe" in an outage. A replacement that is only in effect can be lost whole, as an added token can. See also [F2343](F2343-a-repeat-outranks-a-later-revocation.md).

**Tests.** Those of `orders_later_test.go` that begin with `TestAFailed`. The model finds the story as `failed-revocation-undoes-a-repeat`.
