# F2860: repeats hold up the full certificates of a far standby

**Found by** a model playing [the whole check](../the-whole-check-after-the-fixes.md), in `all-at-once@40`.

**How it shows.** The replicas are on three continents, and the leader dies again and again. The far replica has no fault, yet says 503 for about 5 s of full certificates that the others have served (D54). Nothing is lost or wrong, and no tick need be late.
Three plays of three broke so at fa524527, on cores that were 85 to 99% busy. One with 12 witnesses held.

**Cause.** Until a standby confirms a certificate, the leader offered it to all of them every 50 ms (`release` in [`coming.go`](../../internal/protocol/authority/full/coming.go)). The transport has only eight messages under way to a peer, which is about 37 a second over 215 ms.
While the near standby is dead the copies fill the queue to the far one, and what waits there dies with the leader. The far replica asks for those certificates only once they are overdue. The queue was not measured: this rests on the code, and on the last row below.

| build, with 40 witnesses and a figure for each play | certificates of about 240 that the far replica served over 3 s after the first replica | the longest, in ms |
| --- | --: | --: |
| fa524527 | 7; 6; 4 | 9,857; 5,347; 5,091 |
| 2b0540e1, whose play the check passed | 7 | 6,233 |
| fa524527, with offers 500 ms apart | 0 | 523 |

**Fix.** A replica sends its vote once, and the receiver says by itself when it serves the certificate. Only a small question is repeated, after 50, 150 and 350 ms. The vote goes again after 750 ms ([the design](../full-certificates-among-the-replicas.md)).

**Test.** `TestAFarStandbyIsOfferedACertificateOnceInARoundTrip` failed before.

**Cost.** None was found.
