# F32: clocks within 5 s of the true time could end a sit-out early

**How it showed.** With one liar of four and one wiped witness, two certificates of one number were valid. The wiped witness's clock was 4.9 s slow, and the others' 4.9 s fast.
Assumption A4 had been widened to rule that out.

**Cause.** A sit-out waited for a certificate stamped 10 s after the start. But three errors add up: a stamp may be 5 s ahead of its signers' clocks, those 5 s ahead of the true
time, and the clock that dates the start 5 s behind it. So a certificate from before the loss passed for one from after.

**Fix.** The margin is 15 s, and A4 asks again only that each clock is within 5 s of the true time. The authority that thinks now has clocks as far off as that.

**Cost.** A sit-out takes about 33 s instead of 28. The lab allows a wiped witness 5 s more, and both checkers demand 5 s more. So `amnesia` has 143 covered ticks instead of 150,
though all 150 statements are still published.

**Tests.** `TestBugClocksWithinFiveSecondsOfTheTrueTimeEndASitOutEarly`, the first case, failed before and passes now. The model's `margin-of-14-s` breaks the promise, and the simulator catches a margin of 10 s.

**Attack.** A second reader saw the test fail with a margin of 10 s, and ran its attack on a declared restore, which holds. The lab's rule for covered ticks had been changed in two more ways; both were taken back, so it now differs by those 5 s alone.
