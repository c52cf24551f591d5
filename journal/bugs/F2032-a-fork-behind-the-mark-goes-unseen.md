# F2032: a monitor missed a fork whose rival side was behind its mark

**Found by** a model testing evidence and handovers.

**How it showed.** A monitor asked a server of each side, held two valid certificates that could not be joined, and exited with 0 run after run.

**Cause.** The client looked for a rival only at the mark's number, which a shorter log lacks. It did not look at all if the proof was withheld, and it dropped a certificate that it could not place.

**Fix.** Two certificates that are not joined are held against the server's log at both of their numbers (`client/fork.go`). Where that log has no certificate of the number, a run of statements shows the fork, and both certificates are printed. Once a fork is certain, all servers are asked for the certificate that makes evidence of it.

A rival that is ahead, and whose server withholds all else, cannot be exposed yet. The monitor then exits with 1, and the client stores the certificate until its own log has reached that number (`client/unjoined.go`). A head below the mark is also compared with the 16 roots that the client remembers.

**Cost.** A proof that fails takes up to four more requests.

**Scope.** As before, only monitors and archives compare all their servers. A resolver that is content with its first server asks no other.

**Tests.** `TestAForkBehindTheMarkIsReported`, `TestARivalAheadIsKeptUntilItIsEvidence` and `TestALookupMeetsAForkBehindTheMark` failed before. `TestAHeadWithoutAProofAccusesNobody` is their control.
