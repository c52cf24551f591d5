# F945: a former leader served a full certificate that no other replica had

**How it showed.** A tester of the core cut the leader off for 14 s, just after a statement. The next leader found no full certificate, and took the first. The old one came back and served its own, with one signer more, until it lost its disk.

**Cause.** Any certificate of that number from another replica counted as a second copy, whatever its bytes.

**Fix.** Only the same bytes count. One that is not served yet gives way to another replica's. And a replica that no longer leads gives up those that are overdue and that the witnesses do not hold yet, since its successor may have searched for them ([`keeper.go`](../../internal/protocol/authority/full/collector.go)).

**Cost.** For that one statement, a certificate with more signers may be given up before anybody has seen it.

**Tests.** `TestACertificateThatOnlyOneReplicaHasGivesWayToOneThatIsServed` and `TestAFormerLeaderGivesUpAnOverdueCertificate` failed before.

**Attack.** A tester paused the leader instead. It woke and gave its own to the witnesses before it knew that it no longer led, and a later rebuild served that in the place of the one served before. After a pause of 4 s, a replica now closes none that was stamped before: `TestALeaderThatWasPausedClosesNoCertificateFromBefore` failed before.
Another cut it off first, so that it had closed one already. That is given up too (`TestALeaderThatWasPausedRepeatsNoDepositFromBefore`).
That tester also found the commoner cause of the same change: the ledger had the old leader's first certificate, and the new leader closed one of its own stamp with no more signers, which no search finds. The first is now served in its place (`TestACertificateOfAnotherStampIsNoWorseThanTheFirst`).
A storm still showed two different ones: [F1121](F1121-two-full-certificates-of-one-statement.md).

**Later.** Witnesses [refuse a former leader](../one-full-certificate.md), so it need give up nothing. `TestAFormerLeaderCannotReplaceACertificate` has taken the place of the tests of that.
