# F2031: a witness dropped a rival stamp as it caught up

**Found by** a model testing the operator's tools.

**How it showed.** A witness signed some statements and was stopped. Others were published at those numbers. It came back and caught up, and no node had evidence.

**Cause.** A run of catching up brings only its last certificate. Without the one of the stamp's number, the witness waited for the stamp to come by again, and deleted the only copy.

**Fix.** A genuine stamp or certificate that the head has passed is kept until it is shown to be of the published log, or has become evidence ([`rivals.go`](../../internal/protocol/witness/evidence/rivals.go)). A proven rival goes to disk before the record drops any vote. The witness asks for the certificate, and shows the rival to its peers, whose own vote makes evidence too. The same rule now covers rival certificates, hearsay, a peer's report, votes that the ledger had passed before a restart, and a vote that differs from the mirror's.

**Cost.** A start reads the root of each number that the record has a vote at.

**Test.** `TestARivalInTheRecordOutlastsCatchingUp`, `TestARivalIsKeptUntilItsCertificateComes`.

**A number without a certificate.** If none was ever given out, and every peer had dropped its vote, no kind of evidence fitted the rival. After 5 s a later certificate now takes its place, with the log's frontier and a proof of consistency.
That is a second form of `stamp-against-certificate`, since a replica of the release before would not start beside a file of an unknown kind. That release cannot check it, so it travels under a new tag, which such nodes drop.
`TestARivalAtANumberWithoutACertificateMakesEvidence` plays it, and `TestALaterCertificateProvesOnlyARival` tries to frame an honest authority.
