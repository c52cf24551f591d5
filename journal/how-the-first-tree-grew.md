# How the first tree grew

*Overtaken: these figures are of an earlier tree. [Growth](../docs/growth/README.md) has the present ones.*

`steady` for 40 s, from 250 witnesses to 10,000. Costs are for one statement. The simulated runs are of `7558788`: every node
has a processor of its own there, and CPU time is [a model](../lab/sim/README.md) that is about half of what processes use.

![The wait and the leader's messages, against the number of witnesses](first-tree/growth.svg)

| run | witnesses | ticks | p50 / p99 / floor, ms | p99 in floors | leader's messages, sent + received | leader, KiB | leader, ms | witness, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| processes | 250 | 40 | 268 / 278 / 182 | 1.53 |  | 154 | 99 | 5.1 |
| processes | 500 | 40 | 259 / 283 / 180 | 1.57 |  | 201 | 110 | 4.7 |
| processes | 1000 | 40 | 257 / 366 / 177 | 2.07 |  | 286 | 120 | 4.4 |
| processes | 2000 | 80 | 260 / 570 / 177 | 3.22 |  | 793 | 130 | 3.7 |
| simulated | 250 | 40 | 252 / 271 / 182 | 1.49 | 185 + 290 | 156 | 13 | 2.3 |
| simulated | 500 | 40 | 255 / 274 / 180 | 1.52 | 216 + 366 | 192 | 15 | 2.1 |
| simulated | 1000 | 40 | 247 / 257 / 177 | 1.45 | 284 + 505 | 264 | 20 | 2.1 |
| simulated | 2000 | 40 | 246 / 261 / 177 | 1.48 | 375 + 710 | 366 | 27 | 2.3 |
| simulated | 5000 | 40 | 254 / 271 / 177 | 1.53 | 532 + 1195 | 640 | 42 | 3.0 |
| simulated | 10000 | 40 | 264 / 286 / 177 | 1.62 | 642 + 1796 | 1016 | 59 | 4.2 |

Simulated, p99 stays under two floors, which is the aim. Forty times the witnesses cost the leader 5.1 times the messages, where the
square root is 6.3; Raft's share, which does not grow, flatters that. From 2,000 to 10,000 it is 2.25 times, against 2.24. One
part does grow in proportion, and will show further on: each witness says hello to each replica every 20 s.

At `e0e7960` the six simulated runs were made again. Their p99 was 1.49, 1.39, 1.47, 1.52, 1.53 and 1.66 floors, and the leader's messages came to 477, 580, 765,
1,045, 1,809 and 2,693. That is 5.6 times for forty times the witnesses, but 2.6 times from 2,000 to 10,000, which is a little above the square root.

The runs with processes are of `e185223`, one each, and too short for a p99 that is not simply their worst tick. The one with 2,000 lasted
80 s, and a browser was started beside it at about the time of its worst; [full runs](the-second-results.md) gave about two floors.
The median does not move with size. The leader's CPU hardly does either: most of it is waking up, for clients and for Raft, which has [since been halved](the-leaders-wake-ups.md).

The reports are in [first-tree/](first-tree).
