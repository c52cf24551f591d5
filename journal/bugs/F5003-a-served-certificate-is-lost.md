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

With 2,000 processes on a machine of 32 cores, the two builds took turns. No tick was late. The host took 10% of the first run of `steady` at 2e4c7f99, and at most 1% of the others.

| scenario | build | median, in each run | worst |
| --- | --- | --- | --- |
| `steady`, 30 s | 38943846 | 243, 237, 227 | 289, 351, 338 |
| | 2e4c7f99 | 359, 315, 311 | 495, 349, 450 |
| `failover`, 65 s | 2e4c7f99 | 376, 370, 371 | 781, 777, 773 |

An earlier series played both scenarios three times with 38943846 and with 6dbee810, but its waits were not kept. The host took up to 21% of its runs. One `steady` of 38943846 had nine late ticks, while the emulator could not keep up. The other eleven runs had none.

In the worst round ticks are late again: see [F82](F82-a-fail-over-at-the-edge.md) and [F330](F330-lodging-in-the-worst-round.md).

**During an upgrade.** An upgraded standby reports no sync, so a leader of 0.8.0 serves early only while most replicas run 0.8.0. If those all fail just then, an upgraded replica has the statement signed again, as 0.8.0 would ([F5390](F5390-faults-of-the-fixes.md)).

**Rejected.** Waiting for every replica's disk does not help, since one site can have them all, and no signer could give the certificate meanwhile.

**Tests.** `TestNothingIsServedUntilWitnessesHoldItsCertificate`, `TestAServedCertificateOutlastsItsSite` and `TestServedCertificatesOutlastEveryReplicasDisk`.
