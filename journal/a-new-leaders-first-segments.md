# A new leader's first segments

**The problem.** We played eight kinds of fault of the leader in the simulator, each with 45 seeds, 40 witnesses, a fifth of those dead, and 200 changes a second. No tick took over 2.3 s. But in most runs some change took 7 s, and three statements in a row had no segment.

**The cause.** Only a leader sees who misses its rounds. Its successor takes a witness that has lately died for alive until it has missed two more, and deals it symbols to pass on.
A lean segment has parity for a tenth, so with a fifth gone each needs a repair. Among 2,000 that makes it miss its tick. In a roster of one group all neighbours lack the same symbols, and the repair takes 1.3 s.

**What we chose.** Until it has published three statements of its own, a leader deals those segments with half as much parity again, as it does a small batch.

| simulated; the leader is killed | seed | a change's p50, ms | p99 | a tick's p50 | worst |
| --- | --: | --: | --: | --: | --: |
| twice in 21 s; 2,000 witnesses, 400 dead; 200 changes a second | 1 | 1,756 → 1,532 | 4,612 → 3,807 | 471 → 494 | 682 → 682 |
| | 2 | 1,846 → 1,606 | 4,728 → 4,792 | 482 → 503 | 650 → 1,040 |
| | 3 | 1,859 → 1,537 | 4,553 → 3,733 | 483 → 508 | 1,451 → 938 |
| the same with 40 | 1 | 2,095 → 1,632 | 6,633 → 4,765 | 544 → 592 | 1,013 → 1,029 |
| | 2 | 2,151 → 1,599 | 6,623 → 4,699 | 520 → 536 | 996 → 992 |
| | 3 | 2,039 → 1,547 | 6,635 → 4,671 | 524 → 552 | 969 → 1,012 |
| `harder/registry` with 500 | 1 | 1,325 → 1,314 | 2,454 → 2,178 | 379 → 377 | 815 → 827 |

**The cost.** In the short runs the median tick is 16 to 48 ms slower. More of their 21 statements now carry a backlog, where they were empty. The longer run shows no cost.

**Not built.** More parity whenever a segment needs a repair would also help just after many witnesses die. But an overload looks the same to the leader, and more symbols make that worse.
