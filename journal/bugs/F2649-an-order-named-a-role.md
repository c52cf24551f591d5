# F2649: `halden serial --from` named a role

**Found by** a model testing [the rule for two servers](../which-server-to-believe.md).

**How it showed.** The operator exchanged the primary and the standby right after the order, or one replica had them the other way round. The old server's zone was published.

**Cause.** The order kept the role until a follower put the address in its place.

**Fix.** The replica that takes the request puts in the address.

**Cost.** All replicas must know the server by the same address.

**Test.** `TestBeliefStaysWithAServerThatChangesItsRole`.
