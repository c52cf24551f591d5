# F1501: a claim takes no courier

**How it showed.** Five witnesses of ten were cut off from every replica. Couriers carried drafts and rounds to them, and the log went on. After a restart of the replicas it stood still, as it did under Raft.
It also stood still without a restart, on starved cores: a successor renews its ballot, that claim cannot end, and it rules out the next hand-down.

**Cause.** A claim needs the answers of a threshold of witnesses, and asks them only directly.

**Weighed.** A promise that a courier brings would need its witness's signature, and the drafts and orders that it names would have to come the same way. That is not built.

**Tests.** `TestBugReplicasRestartWhileOnlyCouriersReachAThreshold` is expected to fail, and so is `couriers-and-a-restart` in the check of the promises.

**Still open.** All of it. The log goes on as soon as one replica reaches a threshold.
