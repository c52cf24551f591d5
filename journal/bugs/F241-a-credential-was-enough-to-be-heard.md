# F241: a credential was enough for a stranger to lead a replica, or erase its log

**How it showed.** A thief with a removed replica's data folder was followed by a replica that had lost its disk since, after 2 s without a leader, and by a sole replica at its start. And one keepalive from any holder of a credential made a sole leader drop its log, which stopped the authority.

**Cause.** A replica that has been away must hear those who joined meanwhile, and a credential, which lasts a week, does not tell them from those who left.

**Fix.** What does tell them apart is the authority's key, which is in no data folder. A replica that neither the log nor the configuration lists must sign a fresh number and its own name with it before it is heard. So must a removed one that a sole replica's configuration lists (`authority/challenge.go`).

**Cost.** Two messages, `Challenge` and `Proof`, and a round trip and a signature before such a replica is heard. A sole replica listens for 3 s instead of 1 if a stranger speaks. Version 5 cannot answer, so a replica that missed the joining of one must have it in `authorities`, or hear another that follows it.

**Tests.** `TestAReplicaThatHasLostItsDiskDoesNotHearARemovedOne`, `TestASoleReplicaThatStartsDoesNotHearARemovedOneThatItsConfigurationLists` and `TestAStrangerCannotMakeASoleReplicaDropItsLog` failed before and pass now. `TestAReplicaFollowsALeaderThatJoinedWhileItWasAway` has the honest stranger. What is left is under F7.

**Attack.** A second reader found no other use for what the key signs. 500 challenges a second from a listed replica formed no queue in a signer of 40 to 300 ms, and cost no statement, but added up to one signature's time to each. Wrong proofs were checked without limit: F291.
