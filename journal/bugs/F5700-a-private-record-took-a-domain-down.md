# F5700: a private record took a domain down, and no monitor said so

**Found by** a model testing the fix of [F5518](F5518-one-unfit-ds-record-fails-its-domain.md), before its release.

**How it showed.** Any token added a record of type 65323 to a signed delegation. The gate took it, and the domain got SERVFAIL behind the guard. Monitors of the names that rest on that domain reported nothing.

**Cause.** `halden resolver` gave every such record out as a DS record, so the true signature no longer fitted. The zone's checks do so only if the signature is false without it. And a monitor did not count that type among what a name rests on.

**Fix.** The answer goes by the rule of the checks, and a monitor watches the type wherever it watches DS records.

**Tests.** `TestAPrivateRecordSpoilsNoSignedDSRecords` and `TestADSRecordThatIsSetAsideIsWatched`.
