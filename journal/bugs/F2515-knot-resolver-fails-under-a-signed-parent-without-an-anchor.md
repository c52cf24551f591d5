# F2515: Knot Resolver fails under a signed parent for which it has no anchor

**Found by** a model testing the clients.

**How it shows.** The zone has its own trust anchor, and the parent's server has the zone too. A question for the apex that must first look up that server's address gets SERVFAIL.

**Cause.** Knot Resolver 5.6 fails so by itself for names below the apex, or if the parent only refers. The fix of F2051 makes every parent count as one that refers.

The signatures of an answer that no anchor covers stay with the request, unjudged. Its validator takes the signer of the first such signature for that of the zone's keys, and asks for the root's DS record.

**Fix.** While a question is at the zone, halden's file marks the signatures of earlier answers as not to be validated.

**Cost.** Operators must install the new file.

**It came back.** That file went when [the guard](../setting-the-guard-up.md) came. Behind it, a first question may get SERVFAIL, and the apex's records come without the AD bit. An unsigned answer for a signed child is still refused.

**Second fix.** The guard answers for the zone at the parent's address too, and Knot Resolver then goes by the parent's lack of an anchor. Its file has two rules again.
A reply that was asked of such a parent counts as a refusal, and the question is asked again with the cut at the zone's apex. And the signatures of earlier answers are marked, as above. The second rule alone left the apex without the AD bit.

**Tests.** `TestKnotResolverValidatesWithoutTheRootsAnchor`, and its control `TestKnotResolverValidatesUnderAParentThatHasTheZone`.
