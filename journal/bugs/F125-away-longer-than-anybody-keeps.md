# F125: a node that was away longer than anybody keeps never catches up

**How it showed.** With limits on every witness and every replica, a node at statement 33 of 240 was still there after ten minutes.

**Cause.** It takes a later head only with a proof that this extends its own, and nobody has the hashes for that.

**Fix.** A replica keeps the hashes of what it prunes, and proves from those (`ledger/trail.go`). They are durable before their segment goes, and each proof is verified before it is served.
Under a limit in days it keeps them for good. Under a limit in bytes they may take a quarter of it, which is 45 days for each GB.
What it lacks, because it joined later or was away, it takes from the other replicas, 512 statements a second (`catchup/trail.go`). So the hashes outlast the replicas that pruned them.

**Tried.** To jump without a proof, or with one from a shorter log: the witness would then sign on top of a log that it has not checked against the last that it saw, which is promised.

**Cost.** 64 bytes a statement, or 2 GB a year, on a replica with limits; under a limit in bytes, up to a quarter less history. The files `ledger.hashes*` are new, and version 5 ignores them and the messages `AskHashes` and `Hashes`.
A replica looks over its trail at each start and at least once a week after that, which takes 17 hours for each year of the log. It checks hashes only against their neighbours, so another replica can spoil a proof that it did not have, but cannot make it serve a false one.
A full disk is pruned first, so a power cut just then loses one segment's hashes.

**Tests.** `TestBugANodeThatWasAwayLongerThanAnybodyKeepsCatchesUp` and `TestAReplicaProvesFromWhatItHasPruned` fail without the trail, and `TestANewReplicaGetsTheTrail` and `TestAReplicaTakesItsTrailFromTheOthers` if it is not handed on. `trail_test.go` tries power cuts, errors, damage and a full disk.
`TestANewNodeNeedsNoArchive` and `TestAWitnesssRecoveriesWorkAsWritten` show the way around it.

**Attack.** A second reader let a replica jump, and found [F412](F412-a-jump-broke-the-trail.md). Forged records could spoil a trail: [F410](F410-a-payload-passed-for-records.md).
The test world gives its replica a trail as package authority does, which `TestAReplicaProvesFromWhatItHasPruned` holds. The proof below covers only the limit in bytes, and hashes that every node has deleted.
That reader added the handing on between replicas, in which another found [F492](F492-a-damaged-trail-was-handed-on.md).

**No fix is possible.** A proof from an odd size n holds the hash of statement n + 1, which follows from nothing that the asker has. A node may have stopped at any n, so the others together must keep 16 bytes for each statement since.
Limits of B bytes in all therefore cannot serve a node that has missed over B / 16 statements. Nor can a hash that every node has already deleted be made again.

**Second fix.** That proof says that a limit in bytes and the promise cannot both hold, and the limit now gives way: no hash is ever deleted. The hashes count against up to a quarter of `gb`, and beyond that come on top, at 2 GB a year.
Two more ways of losing them are closed ([F1122](F1122-the-hashes-left-with-a-replica.md)). The marked test passes, as `TestANodeThatWasAwayCatchesUpUnderAnyLimitInBytes`, and `TestNoLimitInBytesDeletesAHash` replaces the test of the limit.

**What that left.** Hashes that an earlier release had deleted on every replica, or that went with all the replicas' disks. The node's operator then had to delete its ledger, so that it began again without a proof.

**Third fix.** The node now goes on by itself, and deletes nothing ([`unproved.go`](../../internal/protocol/catchup/unproved.go)). Its head's certificate and any later one of that roster share an honest signer, which has checked that the one extends the other.
So below 800 liars the proof adds nothing. It asks for the proof until peers have said for five minutes that they lack it, then for the proof from its last handover, and after five more for none. A false proof from a replica starts that time anew.

**Cost.** With 800 liars or more, and no honest node in reach that has the hashes, such a node can be led onto a fork that branches below its head. One that branches at its head it always could, and a node with an empty disk onto either.
It cannot prove to a reader that its old statements belong to the log, though each has its certificate.

**Tests.** `TestANodeThatWasAwayCatchesUpThoughNoNodeHasTheHashes` and `TestANodeCatchesUpThoughNoProofLeadsOnFromAHandover` fail without the fix. `TestANodeThatIsShownAFalseProofByAReplicaStays` and `TestTimeWithoutAnswersDoesNotCountTowardsGoingWithoutAProof` bound it.
