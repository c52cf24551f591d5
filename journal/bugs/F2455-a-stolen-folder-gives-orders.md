# F2455: a stolen data folder gave orders

**Found by** a model reviewing the threat model, where it was part of the limit L9.

**How it showed.** A copy of a standby's data folder was started in its place, with a main token of the thief's and a key file that only named the authority's key. `halden token add` at that process succeeded.

**Cause.** The folder had the replica's transport key and credential, and a listed replica is asked for no proof of the authority's key.

**Fix.** The folder has only a salt. The transport key is the hash of the authority's signature of that salt and the replica's name, made once at each start and kept in memory: [`identity.go`](../../internal/net/transport/identity.go).
So every packet proves the key, to witnesses too, and an agent that hangs later stops nobody. If the signer does not answer within a second of the start, the replica draws a key instead.
`transport.origin` is no longer needed, since another authority key gives another transport key.

**Weighed.** A challenge to listed replicas would not do: while the true replica runs, it answers for the thief, whose packets have the same key. Without the salt, a thief of the authority's key could make every running replica's.

**Cost.** A replica that starts while its ssh-agent is down talks to nobody until the agent signs. Before, it could follow and serve. At the upgrade each peer fetches one new credential.
A folder that was copied under an earlier release still has a key. Peers refuse that once they have heard the upgraded replica, and all do after a week.

**Tests.** `TestAStolenFolderSpeaksForNoReplica` and `TestATransportKeyThatAnEarlierReleaseSavedIsReplaced`. With processes, the story above showed before the fix and not after it, and with the key the same order counts.
