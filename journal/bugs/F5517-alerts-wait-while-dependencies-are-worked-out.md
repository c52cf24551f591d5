# F5517: with a million names, alerts wait while dependencies are worked out

**Found by** a model [measuring the monitor](../telling-the-owner.md), in 0.8.0.

**How it shows.** Alerts wait for about 10 s after a change to a name that the watched ones depend on.

**Cause.** The monitor then works out all dependencies anew.

**Open, and not shown in CI.** Each dependency would need a count of the names that rest on it. The wait was only measured.
