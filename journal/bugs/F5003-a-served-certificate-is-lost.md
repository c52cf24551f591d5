# F5003: a served certificate was lost with the replicas' site

**Who found it.** A model testing the brief's promises. The threat model had been narrowed to allow it.

**How it showed.** Two replicas of three lost their power or their link just after serving a certificate. No witness could give the confirmed statement. The third replica had it signed again, and after a power cut nobody had the first certificate.

**Cause.** A certificate was [served once most replicas had synced it](../serving-before-the-hold.md), while the request to hold it was still on its way to the witnesses.

**Fix.** It is served, and its changes are confirmed, only once it is held, as in 0.7.1. What early service needed has gone too: a leader's holding of its head,
the standbys' reports of their syncs, and the model of all that. The simulator demands again that every served certificate is held.

**Cost.** Simulated, for 20 s, in ms:

| scenario | witnesses | before: median, worst | after |
| --- | --: | --- | --- |
| `steady` | 2,000 | 223, 234 | 271, 291 |
| `liars` | 400 | 321, 640 | 385, 733 |
| `quarter` | 400 | 291, 369 | 378, 466 |
| `rough/all-at-the-edge` | 400 | 1,448, 1,747 | 2,184, 2,518 |

In `steady` the leader's work for a statement rises from 62 to 81 ms, and from 849 to 1,204 KiB, since it asks the nearest witnesses too.

In the worst round ticks are late again: see [F82](F82-a-fail-over-at-the-edge.md) and [F330](F330-lodging-in-the-worst-round.md).

**During an upgrade.** An upgraded standby reports no sync, so a leader of 0.8.0 serves early only while most replicas run 0.8.0. If those all fail just then, an upgraded replica has the statement signed again, as 0.8.0 would ([F5390](F5390-faults-of-the-fixes.md)).

**Rejected.** Waiting for every replica's disk does not help, since one site can have them all, and no signer could give the certificate meanwhile.

**Tests.** `TestNothingIsServedUntilWitnessesHoldItsCertificate`, `TestAServedCertificateOutlastsItsSite` and `TestServedCertificatesOutlastEveryReplicasDisk`.
