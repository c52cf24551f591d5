# F2035: `halden verify --server` refused valid evidence while the log was stopped

**Found by** a model testing evidence and handovers.

**How it showed.** After an equivocation the log stopped, and the replica restarted. The guide's command exited with 1 without looking at the file.

**Cause.** The later rosters were found by way of a head, which replicas withhold in an outage.

**Fix.** Without a head, `Client.FollowHandovers` asks for the handovers by generation. Whatever the servers do, the files are judged by the rosters that are known, and a line on the standard error says that there may be later ones.

**Cost.** None.

**Tests.** `TestEvidenceIsValidWhileNoServerGivesAHead`, which failed before.
