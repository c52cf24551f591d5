# F300: a replica of two that was replaced, and runs on, is elected by an old disk

**How it showed.** In the simulator, the leader of two was replaced and left running. A quarter of a minute later the other came back with a disk from before the removal, and elected it. Nobody was cut off.
The log stopped. The restored replica advised `--rebuild` from its own log, and after that a token that had been revoked worked again.

**Cause.** The fix of [F293](F293-removing-the-leader-of-two-stopped-the-log.md) lets a removed replica vote and stand while its own log gives it a vote. One that has handed over need never learn that it was struck off,
so that can last for good. The one voter that stays is then all that it must hear.

**Tried.** Without the exception, F293 is back.

**Tests.** `TestBugAReplacedReplicaOfTwoIsNotElectedByAnOldDisk` is marked.

**Still open.** If one of two replicas is replaced and left running, and the other is restored from a disk older than the removal, the log stops, and a rebuild from that disk undoes later orders (such as a revocation). Stop a removed replica, and do not restore a folder from before a change of the replicas.
