# F7: a removed replica could erase the others' logs, or change the zone

**How it showed.** While the others had no leader, one message from a removed replica made each of them drop its Raft log, and one append got a change published with no token.

**Cause.** The transport admits a credential for a week. A replica heard any stranger after 2 s without a leader, and whoever its own list named, however old that list was.

**Fix.** A replica is heard only for a reason that is at most 10 s old (`authority/challenge.go`). Either the hearer was current then and listed it (`consensus/current.go`), or it has signed a challenge with the authority's key,
which is in no data folder. So a replica that has just started, or has been cut off or paused, believes no list. It also writes the names that leave its list to the file `removed`, and does not even ask those (`authority/strangers.go`).

Version 5 cannot answer, so nobody is asked while a member speaks only that. A thief would claim it too. So the log remembers whether it was so when the replica was last current, in a bit that version 5 loses if it runs on that folder.
A replica without a log believes it of a majority of its `authorities`.

**Cost.** A small file, and a round trip and a signature more at each start. A replica whose ssh-agent hangs is not heard by those that have had no leader for 10 s, or have just started.
A replica that was down while all others were rolled back to version 5 does not hear them until it is rolled back too, and says so. A new log cannot be begun with a minority of version 5.
The protection is whole once every replica is upgraded: not for a folder from before that, nor for an empty one whose `authorities` are mostly removed and stolen.

**Tests.** `TestBugARemovedReplicaErasesTheLogsOfTheOthers`, `TestBugARemovedReplicaChangesTheZone`, `TestBugADiskFromBeforeARemovalHearsTheRemovedReplica` and `TestAReplicaThatCannotKnowOfARemovalDoesNotHearTheThief` failed before and pass now.
`TestAReplicaFollowsALeaderThatWasAddedBackWhileItWasAway` has the way back, and `TestReplicasOfVersion5AreHeardWithoutAProof` the mix.

**Attack.** A second reader got a thief past the file `removed` in three ways, which F241 closes.
The bit in the vote was only read, and tried by `lab/upgrade/run`, which rolls back to version 5 and forward again. `TestAReplicaThatHasALeaderDoesNotEvenAskARemovedOneForTheKey` still forbids what its name says.

**Without version 5,** every replica is asked for its proof, whatever it claims to run, so the protection is whole.

**With [one consensus](../one-consensus.md).** A replica without a leader asks any other for the authority's key, also one that it knows to be removed. A stolen folder still gains nothing: `thieves_test.go` forges the new messages.
