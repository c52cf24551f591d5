# F203: the lab overlooked a batch that was kept out

**How it showed.** With the bug of [F55](F55-one-greedy-witness-stopped-every-batch.md), a batch was never published, and the run's verdict was that every promise held.

**Cause.** The checker gave a batch 31 statements, so it said nothing of a run that ended sooner. And it looked only at batches that had been taken.

**Fix.** A run has also stalled if a batch is missing at its end, although every tick has been covered for 15 s since it was sent, and a second more for each MB.

**Cost.** None. A batch that is sent later than that is still not judged.

**Tests.** Four cases of `TestPlanted`, three of which must be let through. With F55's fix taken out, `chunks-before-a-batch` now has that violation.

**Attack.** Another reader went through the fix, by reading only, and found nothing more.
