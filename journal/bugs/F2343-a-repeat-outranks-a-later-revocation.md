# F2343: a confirmed repeat outranks a later revocation that is only in effect

**Found by** a model attacking the fix of [F2009](F2009-a-failed-order-undid-a-later-one.md), which brought it in.

**How it shows.** Two replicas are cut off from the third and from the witnesses. `token add` is repeated at the third, and confirmed. The token is then revoked at the two, which say "in effect, but not yet safe". Once the cut is mended, the token works.

**Cause.** The repeat gave the token a new nonce, and the revocation struck the old one.

**Weighed.** Give the two orders the other way round, and it is F2009. No message crosses the cut, so only clocks can tell the stories apart, and without them one order must win in both.
To confirm a repeat only with most of the replicas would need no clock, but a lone replica could then take no approval.
To say "in effect" only if every replica follows would withhold that answer in any outage with one replica down.

**Fix.** Of two orders about one thing, the later wins: [`strikes.go`](../../internal/protocol/authority/orders/strikes.go). A nonce is now the date of the last order that affirmed it.
A revocation also strikes any older token of that name, and a withdrawal any older proposal. It is dated only if most replicas follow its leader and agree with its clock, since a paused leader may judge an order long after it was sent. No format changes.

**Cost.** The order of two such commands is right only if they are further apart than the clocks on the two sides of the cut. Of a term's approvals, only the first outranks a withdrawal that is in effect.

**Tests.** `TestOfTwoOrdersOnEitherSideOfACutTheLaterWins` and `TestAClockThatIsAheadDoesNotPutARevocationAfterARepeat`. The model, whose clocks are right, has `repeat-undoes-a-later-revocation`.
