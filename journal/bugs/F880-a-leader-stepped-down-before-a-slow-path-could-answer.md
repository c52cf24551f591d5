# F880: a leader stepped down before a path that had turned slow could answer

**How it showed.** The check of the promises: the worst tick of `simulated-barely-able` took 9,138 ms at ca71715, and 4,129 at 39cba5d. That was no regression. Of 12 seeds, one took over 9 s at each commit, and the others 4.0 to 4.7 s.
It is probably also the 9.7 s that [F640](F640-far-replicas-lodged-only-after-the-commit.md) did not trace.

**Cause.** A leader stepped down when no majority had answered for 1.2 s and two round trips, and it went by the least of the last four of those. When all replicas turn at once to the slowest paths that count, an answer takes 1.22 s.
If a keepalive or two were lost just then, the leader still went by a round trip of 16 ms. The election took 3.8 s.

**Fix.** It goes by the latest round trip (`consensus/election.go`), which one keepalive from a majority shows after 0.6 s.

| that onset alone, 20 witnesses, 60 seeds | seeds with a tick of over 7 s | the worst |
| --- | --: | --: |
| 39cba5d | 7 | 8.4 s |
| before this fix | 4 | 8.4 s |
| with it | 0 | 5.1 s |

What is left is [F89](F89-replicas-at-the-edge.md).

**Cost.** A leader that ceases to hear the others just after one slow round trip steps down later by twice that, which is under 6 s.

**Tests.** `TestBugALeaderStepsDownBeforeASlowPathCanAnswer` fails without the fix.
