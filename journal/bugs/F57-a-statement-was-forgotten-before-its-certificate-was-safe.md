# F57: a liar's certificate, and then a power cut, stopped the log

**How it showed.** A liar showed a follower a certificate that was not in the Raft log, and the follower served it. The next leader released the statement. A power cut took the unsynced ledgers, and the statement could be neither found nor certified again.

**Cause.** The replicated state forgot a statement as soon as the leader's ledger had it, wherever its certificate had come from.

**Fix.** Before a statement is released, its certificate is in the replicated log, or else the leader's ledger is synced (`releasable`). And a replica whose log is current takes no witness's certificate as published, whether it is shown or comes by catching up (`waitsForCommit`). A follower waits for the leader, and a leader has it committed and held like its own.

**Cost.** A rare extra entry or sync. A follower that is cut off from the other replicas no longer follows the witnesses. Two still take a valid certificate from anyone, and the leader commits it afterwards: a replica that has just started or is in doubt, which cannot know that it was never served, and a leader that has been stuck below it for 2.7 s.

**Tests.** `TestBugTheLogGoesOnAfterALiarHasShownAFollowerACertificate` failed before and passes now. `TestACertificateFromAWitnessIsCommittedBeforeItsStatementIsForgotten` goes by way of a restart, and fails without `releasable`. `TestNoReplicaServesACertificateThatOnlyALiarHolds` fails without `waitsForCommit`.

**Attack.** A second reader confirmed what the cost admits: `TestBugAReplicaThatHasJustStartedServesACertificateThatOnlyALiarHolds` is marked. To refuse such a certificate would strand a replica that has lost its log, and no fix was built.

**Still open.** If the leader dies just as it has made a certificate, and a replica is restarted, a dishonest witness can have that replica serve the certificate before any honest witness holds it. The statement is valid and stays in the log, but if the whole authority then goes down, the witnesses may lack that certificate until it is back.
