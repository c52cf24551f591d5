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
`TestBugANodeThatWasAwayLongerThanAnyTrailCatchesUp` is marked as expected to fail. `TestANewNodeNeedsNoArchive` and `TestAWitnesssRecoveriesWorkAsWritten` show the way around it.

**Attack.** A second reader let a replica jump, and found [F412](F412-a-jump-broke-the-trail.md). Forged records could spoil a trail: [F410](F410-a-payload-passed-for-records.md).
The test world gives its replica a trail as package authority does, which `TestAReplicaProvesFromWhatItHasPruned` holds. The proof below covers only the limit in bytes, and hashes that every node has deleted.
That reader added the handing on between replicas, in which another found [F492](F492-a-damaged-trail-was-handed-on.md).

**No fix is possible.** A proof from an odd size n holds the hash of statement n + 1, which follows from nothing that the asker has. A node may have stopped at any n, so the others together must keep 16 bytes for each statement since.
Limits of B bytes in all therefore cannot serve a node that has missed over B / 16 statements. Nor can a hash that every node has already deleted be made again.

**Second fix.** That proof says that a limit in bytes and the promise cannot both hold, and the limit now gives way: no hash is ever deleted. The hashes count against up to a quarter of `gb`, and beyond that come on top, at 2 GB a year.
Two more ways of losing them are closed ([F1122](F1122-the-hashes-left-with-a-replica.md)). The marked test passes, as `TestANodeThatWasAwayCatchesUpUnderAnyLimitInBytes`, and `TestNoLimitInBytesDeletesAHash` replaces the test of the limit.

**Still open.** No rule brings back hashes that an earlier release has deleted on every replica, or that went with all the replicas' disks. A node that needs those gets its proof from a witness that keeps everything, and a newcomer from a replica without limits.
If there is none, its ledger has to be deleted, as `docs/disks.md` says. `TestBugANodeThatWasAwayCatchesUpThoughNoReplicaHasTheHashes` shows it. To go on without the proof would let it follow a fork.
