# F2097: the survivor of two replicas could not change the key in a siege

**Found by** a model testing evidence and changes of the key.

**How it showed.** One of two replicas was stolen, and the thief outbid every claim. The survivor answered "catching up" to every order.

**Cause.** A siege needed most of the listed replicas, and the list cannot change without a leader.

**Fix.** A minority is besieged once it has seen eight ballots and no new certificate. It keeps a petition, answers that too few replicas have it, and claims once it is approved.

**Cost.** The commands fail with that answer, though they count. A minority cannot tell a thief who publishes from the majority, and then needs `--rebuild`.

**Tests.** `TestTheSurvivorOfTwoReplicasChangesTheKeyInASiege`.

**Still open.** While the thief publishes, a minority of the replicas is not besieged and answers "catching up", so the key cannot be changed without `--rebuild`. `TestBugAThiefWhoPublishesKeepsALoneReplicaFromChangingTheKey` shows it.
