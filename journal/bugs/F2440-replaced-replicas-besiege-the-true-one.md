# F2440: replicas that a rebuild replaced besiege the true one

**Found by** a model trying to break the last fixes.

**How it shows.** A new replica takes over with `--rebuild`, and the old ones come back with their disks. A change of key is sent to all of them. The log then has gaps of 5 to 12 s, in three runs of four.

**Cause.** To the old replicas, this looks just like the thief of [F2095](F2095-a-thief-unlisted-the-replicas.md), whose fix brought it in.

**Fix.** Only the next key tells a thief. A replica that has that key and no leader asks the witnesses for their orders, with a claim of the ballot that they have promised already.
It takes a petition only if for 5 s the orders of the highest ballot have lacked that key's seal. Whether it is listed, removed, empty or in a minority no longer matters.

**Test.** `TestReplicasDoNotBesiegeALeaderThatHasTheNextKey`.

**Tried** for the rest. No siege while the log moves. That passes the open test, and fails `TestReplicasThatAStolenLeaderHasRemovedChangeTheKey` and `TestAThiefWhoPublishesCannotKeepALoneReplicaFromChangingTheKey`.
Their thief has the old key, publishes, and may list whom it likes, which is all that the true leader shows. Only a further word of the operator's could part the two.

**Ended.** A theft is declared by the operator, and never inferred. See [the entry](../a-theft-is-declared.md). The paragraphs above describe the code and the tests before that.
