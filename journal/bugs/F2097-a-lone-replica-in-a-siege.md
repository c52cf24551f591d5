# F2097: the survivor of two replicas could not change the key in a siege

**Found by** a model testing evidence and changes of the key.

**How it showed.** One of two replicas was stolen, and the thief outbid every claim. The survivor answered "catching up" to every order.

**Cause.** A siege needed most of the listed replicas, and the list cannot change without a leader.

**Fix.** A minority is besieged once it has seen eight ballots and no new certificate. It keeps a petition, answers that too few replicas have it, and claims once it is approved.

While the thief publishes, [F2440](F2440-replaced-replicas-besiege-the-true-one.md)'s rule tells it from the other replicas.

**Cost.** The commands fail with that answer, though they count.

**Tests.** `TestTheSurvivorOfTwoReplicasChangesTheKeyInASiege` and `TestAThiefWhoPublishesCannotKeepALoneReplicaFromChangingTheKey`.
