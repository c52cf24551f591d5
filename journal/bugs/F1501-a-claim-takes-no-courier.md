# F1501: a claim takes no courier

**How it showed.** Five witnesses of ten were cut off from every replica. Couriers carried drafts and rounds to them, and the log went on. After a restart of the replicas it stood still, as it did under Raft.
It also stood still without a restart, on starved cores: a successor renews its ballot, that claim cannot end, and it rules out the next hand-down.

**Cause.** A claim needs the answers of a threshold of witnesses, and asks them only directly.

**Fix.** After 3 s, witnesses that have answered carry the claim to those that have not: [`couriers.go`](../../internal/protocol/authority/canvass/couriers.go). Each promise or refusal comes back signed, with the whole question,
since a courier could otherwise have drafts left out.

**Attack.** At first claims were carried while the log moved, too. Two replicas that reached two witnesses of seven then deposed the third every 13 s. So the witnesses must now show that the log stands still,
which takes direct answers from over a quarter of them. One of those is honest, and fewer could not hold a certificate, with or without a restart. `TestNoCourierDeposesALeaderThatPublishes` holds that.

**Cost.** Such a claim takes 3 s more. Orders and batches still need a threshold of direct answers. Earlier releases neither carry a claim nor answer one that is carried.

**Tests.** `TestReplicasRestartWhileOnlyCouriersReachAThreshold`, `TestReplicasThatReachFewWitnessesClaimByCouriers` and `TestACourierThatAltersAClaimBringsNoAnswerThatCounts`.
