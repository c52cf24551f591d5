# F51: one late pong let a recording be played again between replicas

**How it showed.** A party with no key held back one pong until a replica had restarted. After it, that replica's old messages were delivered a second time.

**Cause.** Any pong that was still awaited made its life the peer's, with an empty window. Proving a new life did not retire the pacer's probes.

**Fix.** When a peer's life changes, no ping from before can prove a life any more.

**Cost.** None.

**Tests.** `TestBugALatePongReopensAReplicasOldLife`, the first case, failed before and passes now.

**Attack.** A second reader found no other way for an old ping to prove a life. The test fails with the fix taken out.
