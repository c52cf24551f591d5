# F422: a full certificate that a search had found could be lost, and a search could end too soon

**How it showed.** In two tests against the fix of [F183](F183-full-certificates-go-with-the-replicas-disks.md). In each, replicas that had lost their disks served the first certificate in place of a full one that they had served before.

**Cause.** What a search found counted as deposited, though a liar might be its only keeper. And the 1.5 s for stragglers ran from the question, so after an outage they had no time at all.

**Fix.** What is found is deposited anew before it is served. The 1.5 s run from the moment when a threshold have answered.

**Cost.** A round trip to the panel and a sync, for at most 50 certificates a second.

**Tests.** `TestAFullCertificateThatOnlyALiarKeptIsDepositedBeforeItIsServed` and `TestASearchWaitsForTheRestOnceAThresholdHaveAnswered` fail without the fix.
