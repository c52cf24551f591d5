# F701: with an agent whose signatures vary, confirmed orders were lost

**How it showed.** A tester of the operator's tools moved the key to an ssh-agent that makes valid Ed25519 signatures with a fresh nonce each, as hardened signers do.
A revocation was confirmed. After a restore the token published a change, and after a rebuild there were no tokens (B29, D35, D82).

**Cause.** The escrow's key is the hash of a signature, so each leader had another, and took the escrow for none. Nothing checked that the signer is deterministic.

**Fix.** That signature is used only once it has come out the same twice, and is then kept (`seed` in `authority/signer.go`). A replica whose signer gives two says so, leaves the lead to another, and confirms no order.
`halden keygen` refuses such an agent, and `halden doctor` names it. It cannot be made to work: a rebuild has only the signer, which then gives no secret twice.

**Cost.** With such agents at every replica, ticks and changes go on, but no order is confirmed and no handover made. A rebuild, or a restart of all replicas after any order, stops the log until one has a deterministic agent.

**Tests.** `TestNoOrderIsConfirmedThroughASignerWhoseSignaturesVary` failed before and passes now.

**Attack.** A tester swapped the agents for ones that repeat themselves, but not what the first had said. A restore undid the revocation again. A leader in doubt now stops if the key has signed an escrow that outranks its log and that it cannot open.
It says to bring back the former agent, or to go on without those orders by `--rebuild`. A thief of the key can so stop a leader in doubt too. And a leader that was busy never tried its mended agent again; it now does every 3 s.
`TestOldDisksDoNotGoOnPastAnEscrowThatTheirSignersCannotOpen` and `TestALeaderNoticesThatItsSignerNoLongerVaries` failed before.
One witness with an older escrow that did open switched that stop off: `TestAnOlderEscrowThatOpensHidesNoNewerOneThatDoesNot`. Since [F392](F392-a-refusal-and-a-sender-that-gives-no-time.md), a leader whose signatures vary tells no refusal either.
Nor did it stop if the escrow's ballot was higher than its own, as after a clock that was ahead: a witness then shows only its promise. A promise that does not open now counts too (`TestAnEscrowOfALaterBallotThatDoesNotOpenStopsOldDisksToo`).
