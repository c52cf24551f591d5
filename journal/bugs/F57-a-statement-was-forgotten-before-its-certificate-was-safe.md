# F57: a liar's certificate, and then a power cut, stopped the log

**How it showed.** A liar showed a follower a certificate that was not in the Raft log, and the follower served it. The next leader released the statement. A power cut took the unsynced ledgers, and the statement could be neither found nor certified again.

**Cause.** The replicated state forgot a statement as soon as the leader's ledger had it, wherever its certificate had come from.

**Fix.** Before a statement is released, its certificate is in the replicated log, or else the leader's ledger is synced (`releasable`). And a follower ignores a witness's certificate for a pending statement whose own is not committed.

**Cost.** A rare extra entry or sync. A replica that is catching up still takes a valid certificate from any witness, and serves it before it is committed. If all that have it then lose it, the same statement gets another.

**Tests.** `TestBugTheLogGoesOnAfterALiarHasShownAFollowerACertificate` failed before and passes now. `TestACertificateFromAWitnessIsCommittedBeforeItsStatementIsForgotten` goes by way of catching up, and fails without `releasable`.
