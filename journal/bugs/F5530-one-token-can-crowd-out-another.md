# F5530: one token can crowd out another

**Found by** [the independent check](../the-check-of-fewer-mechanisms.md), and by a model reading [the gate's pace](../the-gates-pace.md).

**How it shows.** On two starved cores, beside a token that sends 2,300 changes a second, only half of the main token's changes got in within 5 s. By the code, a token that sends almost only bad changes can also get another's changes a 429.

**Cause.** Not traced.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
