# F2240: orders that were confirmed beside an empty ssh-agent were taken for a thief's

**Found by** a model testing the operator's tools.

**How it showed.** A key in agents was proposed. Two replicas were cut off, and the third, whose agent was empty, confirmed a revocation and died. The revoked token published.

**Cause.** That of [F2008](F2008-old-orders-took-confirmed-ones-for-a-thiefs.md), with no withdrawal.

**Fix.** F2008's: no orders are passed over while a listed replica has not answered.

**Cost.** F2008's.

**Tests.** `TestOrdersThatLackTheSealOfAnEmptyAgentAreTakenOver`.
