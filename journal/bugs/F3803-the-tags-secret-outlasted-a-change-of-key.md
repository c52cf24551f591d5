# F3803: the tags' secret outlasted a change of the authority's key

**Found by** listing who can know the secret from which the witnesses' tag keys come. No release has it.

**How it shows.** A thief reads a replica's memory, and has the authority's key and that secret. The operator restarts the replicas one at a time, and hands over to a new key.
Lying relays can then still make up the keepers of a draft, as in [F3560](F3560-a-relay-could-make-up-keepers.md).

**Cause.** Each successor inherited the secret, and a leader drew a new one only when the list of replicas changed.

**Tests.** `TestTheSecretChangesWithTheAuthoritysKey`.

**Fix.** A leader also draws a new secret with its first ballot under a new key.
