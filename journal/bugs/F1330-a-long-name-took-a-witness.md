# F1330: proofs of long names took a whole core of a witness

**How it showed.** In a zone with 150 iterations of NSEC3, four readers of `/answer/` took 0.97 cores of a witness with names of 115 labels, and 0.33 with short ones. Readers may have 0.2.

**Cause.** A proof was charged by its bytes and its search, and not by the labels that were hashed or the time that it took.

**Fix.** Each label is paid for first, and whatever the proof took beyond its estimate is owed afterwards. The same readers now leave the whole witness at 0.24 and 0.23 cores.

**Tests.** `TestALongNameWaitsForItsShareOfAWitness` and `TestWorkBeyondItsEstimateIsPaidFor`.
