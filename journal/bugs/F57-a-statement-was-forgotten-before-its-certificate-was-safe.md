# F57: a liar's certificate, and then a power cut, stopped the log

**How it showed.** A liar showed a follower a certificate that was not in the Raft log, and the follower served it. The next leader released the statement. A power cut took the unsynced ledgers, and the statement could be neither found nor certified again.

**Cause.** The replicated state forgot a statement as soon as the leader's ledger had it, wherever its certificate had come from.

**Fix.** Before a statement is released, its certificate is in the replicated log, or else the leader's ledger is synced (`releasable`). And no replica serves a certificate on a witness's word before it is held (`authority/unheld.go`).
A replica that does not lead ignores it. A leader has it committed and held like its own, or only held if it is stuck below it or lacks the statement.
A leader in doubt must take the log from the witnesses. It first marks its folder with the file `hearsay`, and shows what it has taken to no client and no replica until its head is held, even after a restart.

The first fix left out a replica that had just started or was in doubt, and a leader that was stuck, for fear of stranding one that had lost its log. A second reader's test showed that a liar can use that.

**Cost.** A rare extra entry or sync. Only a leader follows the witnesses. An inquiry that has moved the leader's head takes one more sync and round trip; meanwhile that replica says 503, and the others do not catch up.

**Tests.** `TestBugTheLogGoesOnAfterALiarHasShownAFollowerACertificate` showed the bug, and `TestAStatementOutlastsAPowerCutThatTakesItsOnlyCertificate` fails without `releasable`.
These fail without the rest: `TestNoReplicaServesACertificateThatOnlyALiarHolds`, `TestBugAReplicaThatHasJustStartedServesACertificateThatOnlyALiarHolds`,
`TestAClaimantServesALiarsCertificateOnlyOnceItIsHeld`, `TestALiarsCertificateStaysHiddenWhenTheLeaderThatTookItReturns` and `TestAStuckLeaderServesALiarsCertificateOnlyOnceItIsHeld`.

**Attack.** A second reader found that a disk could refuse the mark and take the ledger ([F423](F423-hearsay-without-its-mark.md)).
`TestAStatementOutlastsAPowerCutThatTakesItsOnlyCertificate` could reach its case only through this bug. It now gets there in a replica's name, and asserts the same.
