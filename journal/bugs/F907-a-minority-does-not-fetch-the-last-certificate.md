# F907: a replica without a majority says 503 of a certificate that witnesses serve

**How it showed.** The check of the promises paused three replicas of five, with the leader, just as a statement was published. One of the other two said 503 of it for 22 s, until they woke (B9).
After a storm of faults, replicas have also said 503 for a few seconds of a full certificate that another had served.

**Cause.** A replica serves a certificate only once a leader has said that enough witnesses hold it. One witness's word does not show that, and without a leader nobody asks a panel.

**Not tried.** A replica without a leader could ask a panel itself. That is a second way to publish, for one statement that the witnesses serve anyway, at a time when the log stands still.

**Tests.** `TestBugAMinorityDoesNotFetchTheLastCertificate` passes since [one consensus](../one-consensus.md), in which a minority takes the lead.

**The full certificate.** A successor searched the witnesses for it only after 6 to 8 s, lest the last leader's deposit come late. [The ballot](../one-full-certificate.md) rules that out, so it searches at once.
`TestAFullCertificateIsServedWithinThreeSecondsWithoutItsHolders` fails without that. If any witness is silent, the search takes 1.5 s more, and in a large roster a further second.

The test before it asked that a leader which is cut off serve, within a second, what another has served. No rule gives that. Some replica serves first, and any other can be cut off before it learns of that, and must say 503.
