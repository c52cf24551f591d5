# F907: a replica without a majority says 503 of a certificate that witnesses serve

**How it showed.** The check of the promises paused three replicas of five, with the leader, just as a statement was published. One of the other two said 503 of it for 22 s, until they woke (B9).
After a storm of faults, replicas have also said 503 for a few seconds of a full certificate that another had served.

**Cause.** A replica serves a certificate only once a leader has said that enough witnesses hold it. One witness's word does not show that, and without a leader nobody asks a panel.

**Not tried.** A replica without a leader could ask a panel itself. That is a second way to publish, for one statement that the witnesses serve anyway, at a time when the log stands still.

**Tests.** `TestBugAMinorityDoesNotFetchTheLastCertificate` passes since [one consensus](../one-consensus.md), in which a minority takes the lead. `TestBugAFullCertificateIsMissingWhileItsMakerIsCutOff` is expected to fail.

**Still open.** If the replicas that have a new full certificate are cut off, the others can say 503 of that for some seconds.
