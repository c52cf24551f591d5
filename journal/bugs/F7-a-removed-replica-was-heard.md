# F7: a removed replica could erase the others' logs, or change the zone

**How it showed.** While the others had no leader, one message from a removed replica made each of them drop its Raft log, and one append got a change published with no token.

**Cause.** The transport admits a credential for a week. A replica heard any stranger after 2 s without a leader, since it may have missed who joined. And just after a start it heard whoever its last compaction had listed.

**Fix.** A replica writes the names that leave its list to the file `removed`, and does not hear those, leader or no leader (`authority/strangers.go`). The file is apart from the replicated log, whose format stays, and which can be dropped. A name is heard again when the log lists it again, or when a listed replica says in its keepalive that it follows that one.

**Cost.** A small file, and 32 bytes in a keepalive. A replica that never saw the removal, or has lost its disk since, cannot know of it, and a sole replica that starts hears all that its configuration lists (see F8). L9 says so.

**Tests.** `TestBugARemovedReplicaErasesTheLogsOfTheOthers` and `TestBugARemovedReplicaChangesTheZone` failed before and pass now. `TestARemovedReplicaIsNotHeardHoweverLongThereIsNoLeader` has the 2 s, and `TestAReplicaFollowsALeaderThatWasAddedBackWhileItWasAway` the way back.
