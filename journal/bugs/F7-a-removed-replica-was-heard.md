# F7: a removed replica could erase the others' logs, or change the zone

**How it showed.** While the others had no leader, one message from a removed replica made each of them drop its Raft log, and one append got a change published with no token.

**Cause.** The transport admits a credential for a week. A replica heard any stranger after 2 s without a leader, since it may have missed who joined. And just after a start it heard whoever its last compaction had listed.

**Fix.** A replica writes the names that leave its list to the file `removed`, and does not hear those, leader or no leader (`authority/strangers.go`). The file is apart from the replicated log, whose format stays, and which can be dropped. A name is heard again when the log lists it again, or when a listed replica says in its keepalive that it follows that one.

**Cost.** A small file, and 32 bytes in a keepalive.

**Tests.** `TestBugARemovedReplicaErasesTheLogsOfTheOthers` and `TestBugARemovedReplicaChangesTheZone` failed before and pass now. `TestARemovedReplicaIsNotHeardHoweverLongThereIsNoLeader` has the 2 s, and `TestAReplicaFollowsALeaderThatWasAddedBackWhileItWasAway` the way back.

**Attack.** A second reader got a thief heard in three ways, which F241 closes. The tests' forged heartbeat lacked the two numbers that a restarted replica wants since F19, so it was ignored whoever sent it; it has them now. What is left needs a challenge to every replica at every start, which version 5 cannot answer: `TestBugADiskFromBeforeARemovalHearsTheRemovedReplica` is marked.

**Still open.** A replica that missed a removal, or whose disk is older, or that has lost its disk and still has the removed one in `authorities`, hears that one until it has caught up. For a week, a thief with the removed replica's data folder can use that to change the zone or erase that replica's log. Destroy that folder, and if you cannot, change the authority's key.
