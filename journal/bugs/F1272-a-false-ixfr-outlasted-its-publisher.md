# F1272: a false IXFR stood once its publisher had restarted

**How it showed.** Knot restarts with a delegation removed and its old serial, so its next IXFR keeps that delegation. If the replica that published it restarted before the comparison, the delegation stayed until the next version, which in a quiet zone may take days.

**Cause.** A whole zone under a serial that is taken may be an old version, so it is published only in place of what an IXFR made. Only the publisher knew that, and only in memory.

**Fix.** A follower's change shows who made it, so any replica can mend it. And each replica notes on disk a hash of what IXFRs have made, until a comparison agrees. After a start it compares its first transfer with that note.

**Cost.** One small synced file for each version.

**Tests.** `TestAFalseIXFRIsMendedThoughItsPublisherIsGone`, `TestAFalseIXFRIsMendedAfterARestartOfEveryReplica`, and with Knot `TestAFalseIXFRIsMendedThoughEveryReplicaIsKilled`.
