# F5536: with liars on slow paths, single ticks have taken 3.5 s

**Found by** runs with dishonest witnesses.

**Cause.** Not traced.

**Open, and not shown in CI.** No scenario or seed was kept that shows it.
