# F1460: a witness that had moved forgot its promise and drafts

**How it showed.** By reading, before any release. After `halden witness export` and `import`, the witness answered claims as if it had never kept a draft.

**Cause.** The export had only the signing record, and the escrow in a second file that was optional. The ledger stays behind too, and it stands for the drafts that the witness has let go of.

**Fix.** One file has the record and the keeper ([`keeper.go`](../../internal/protocol/witness/acceptor/files.go)). A witness that is imported without the keeper is forgetful. The drafts' log notes how far the ledger stands for it, and the witness answers no claim until it, or the claimant, is there again. That holds after a restore with the mirror too.

**Tests.** `TestAWitnessThatMovesTakesItsKeeperAlong`, `TestAWitnessThatMovesWithoutItsKeeperIsForgetful`, `TestAWitnessThatLacksTheCertificateForADraftAnswersNoClaim`.
