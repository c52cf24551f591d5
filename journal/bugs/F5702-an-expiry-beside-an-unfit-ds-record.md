# F5702: an expiry beside an unfit DS record was not reported

**Found by** a model testing the fixes of [F5463](F5463-a-signature-expires-unreported.md) and [F5518](F5518-one-unfit-ds-record-fails-its-domain.md), before their release.

**How it showed.** A domain had a sound DS record and one that was set aside, and resolved. The signature of the two expired, the domain failed, and no monitor said so.

**Cause.** The monitor held the signature against the sound record alone. So it seemed never to have been true, and there was nothing to lose.

**Fix.** The monitor gives such a record its type back, as the zone's checks do. That also lets it report an edit that spoils this signature.
`halden check` had the same mistake, and called a server's unfit record a difference although the log has it set aside. It now takes the DS records with it or without.

**Tests.** `TestAnExpiryBesideAnUnfitDSRecordIsReported` and `TestADSRecordThatIsSetAsideIsNoDifference`.
