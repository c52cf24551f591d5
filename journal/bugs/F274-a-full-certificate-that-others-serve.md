# F274: a replica said 404 of a full certificate that others served, until it had got it from them

**How it showed.** `five-replicas-storm` at 9a85e3c, on an overloaded machine. Two replicas of five were cut off just as they had the full certificate of 84, and served it.
Over 5 s later, and under 3 s after the cut had ended, a third said 404 of it, where 503 is promised (D54, D70). It was not lost.

**Cause.** A replica said 503 only for some seconds after it had filled a gap, or its ledger was behind. It took the silence of the others for a no.

**Fix.** Each of the last hour's statements gets a full certificate in the end, so a replica denies none of those: it says 503 (`MayCome` in `authority/full/store.go`). Nor does it wait for replicas
that are out of touch, since the leader takes the certificate from the witnesses ([F183](F183-full-certificates-go-with-the-replicas-disks.md)).

**Cost.** One that is late, as after the death of a leader, is 503 and not 404, which a cache may not keep for a second.

**Tests.** `TestAFullCertificateThatOthersServeIsNotDenied` fails without the fix. The first case is `a-full-certificate-that-others-serve` in `checker/findings/`.

**Attack.** A second reader looked for one that stays 503. In 300 simulated storms of pauses, cuts, wipes and old disks, and with processes after an outage, every statement got its full certificate.
That waits for a leader that hears a threshold of witnesses, and for the first certificate in its ledger. A client with a policy takes 503 as it took 404, and goes on to `/full/checkpoint`.
