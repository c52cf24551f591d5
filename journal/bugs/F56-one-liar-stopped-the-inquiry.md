# F56: one liar stopped a new leader's inquiry for good

**How it showed.** A liar showed a certificate and withheld the statements under it, or reported a statement and withheld its changes. Ten minutes later the leader was still waiting.

**Cause.** The leader waited until its ledger had reached any certificate shown, and until it had fetched any statement reported. Only the liar could end either wait.

**Fix.** It needs only a chain that leads to the certificate. Honest signers report that chain, and the leader has it certified again. It takes a statement's changes from the answer, if they are enclosed. If nobody gives them within 30 s, and a threshold of witnesses other than its reporters have answered, the statement has no certificate, and the leader goes on without it.

**Cost.** In that last case the liar has held the log for 30 s, and has evidence. It must be the only signer within reach of a statement that several replicas forgot, which is F18's open case.

**Tests.** The three tests in `liars_claim_test.go` failed before and pass now. `TestTheLogGoesOnWithoutAStatementThatNobodyGives` has a liar that strips the enclosed changes too.

**Attack.** A second reader checked that a statement which is skipped can have no certificate, even if liars deny having signed it, and found no gap.
