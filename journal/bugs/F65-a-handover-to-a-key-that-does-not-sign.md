# F65: a lone replica handed the log to a key that does not sign

**How it showed.** The new key's ssh-agent was dead, and the replica said so. It issued the handover all the same, which cannot be taken back.

**Cause.** The leader checked only the other replicas.

**Fix.** The leader's own copy of the new key must have been tried, and have signed the last time.

**Cost.** None.

**Tests.** `TestBugTheLogIsHandedToAKeyThatDoesNotSign`, with real agents, failed while it was marked, and passes now.

**Attack.** A second reader found no gap by reading. The key is tried once a second, so an agent that dies in the second before the handover is not noticed.
