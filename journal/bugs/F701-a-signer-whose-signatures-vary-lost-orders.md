# F701: with an agent whose signatures vary, confirmed orders were lost

**How it showed.** A tester of the operator's tools moved the key to an ssh-agent that makes valid Ed25519 signatures with a fresh nonce each, as hardened signers do.
A revocation was confirmed. After a restore the token published a change, and after a rebuild there were no tokens (B29, D35, D82).

**Cause.** The escrow's key is the hash of a signature, so each leader had another, and took the escrow for none. Nothing checked that the signer is deterministic.

**Fix.** That signature is used only once it has come out the same twice, and is then kept (`seed` in `authority/signer.go`). A replica whose signer gives two says so, leaves the lead to another, and confirms no order.
`halden keygen` refuses such an agent, and `halden doctor` names it. It cannot be made to work: a rebuild has only the signer, which then gives no secret twice.

**Cost.** With such agents at every replica, ticks and changes go on, but no order is confirmed and no handover made. If any order was ever given, a restart of all replicas stops the log until one has a deterministic agent.

**Tests.** `TestNoOrderIsConfirmedThroughASignerWhoseSignaturesVary` failed before and passes now.
