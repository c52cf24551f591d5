# F5529: when leaders change often, a change loses its place each time

**Found by** [the independent check](../the-check-of-the-short-tick.md#batches-that-lose-their-place).

**How it shows.** With a new leader about every 4 s, two batches waited 44 and 48 s while later changes got through. Each was published once.

**Cause.** [A queue ends with its leader](../a-queue-ends-with-its-leader.md), and a change that is sent again goes to its end.

**Open, and not shown in CI.** No fix has been tried. The check's `ordeal` and `leader-carousel` show it now and then.
