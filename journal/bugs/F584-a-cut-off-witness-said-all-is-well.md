# F584: a witness that was cut off, or had no authority, said "All is well."

**How it showed.** A tester of the operator's guides dropped all packets of one witness. Four minutes later `halden status` exited with 0 and `/readyz` said 200, at over 200 statements behind. The status said the same with all replicas dead.

**Cause.** Every trouble of a witness needed some message to show it: a pending statement, or news of a later head.

**Fix.** A head that has stood still for 20 s is a trouble. So is having heard no node for 20 s, which also fails `/readyz`. After 10 s of silence the witness asks its gossip peers, so that it stays ready when only the authority is gone (`witness/sample/silence.go`).
It goes on serving in both cases, since it may be the last node that is left. For what it says of later statements, see F622.

**Cost.** One small question a second while nothing is heard. With an `interval` of over 20 s, `halden status` of a witness complains between statements.

**Tests.** `TestAWitnessThatIsCutOffIsNotReady`, `TestAWitnessWithoutAnAuthoritySaysSoAndStaysReady` and two cases of `TestSummarize`.
