# What 0.8.0 costs

**Against 0.7.1, the median wait is 30% shorter. A tick in which the leader fails takes 321 to 653 ms, where it took 895 to 1,176.**
`harder/busy` had no late tick in the final runs. But it still fills one machine, and was late in two runs of six with earlier builds. The aims for CPU and most of those for large zones are missed.

Times are in ms. Unless a section says otherwise, 2,000 processes had a virtual AMD EPYC of 32 cores to themselves, and two builds took turns. Those machines have no IFMA, so [the faster pairing](a-pairing-in-eight-lanes.md) is in none of these figures.
The runs are so short that p99 is also the worst. CPU and KiB are for one statement. "The leader" is the busiest replica.
Each section names its commit. **The final runs are of aa5254b2,** and each table keeps the earlier runs below them. [One fix to the stream](bugs/F3891-a-lost-block-cost-the-whole-batch.md) came after that commit.
Before the final runs, 48 GiB of each fresh machine's memory were written once. In each turn a build played `steady`, `failover` and `harder/busy`, in that order. Every tick of those runs was covered by the promise.

    go build -o bin/ ./cmd/...
    bin/halden-lab run lab/scenarios/steady.json --duration 30 --halden bin/halden --data DATA --out out/steady --no-table

Where 0.7.1 has no run on this page, its figure is from an earlier day. It keeps no timelines, and lacks the last flag.

## Against the aims

The column for 0.8.0 has the final runs.

| the tick | 0.7.1 | aim | 0.8.0 | |
| --- | --- | --- | --- | --- |
| `steady`: p50 over the floor | 1.91 to 1.97 | 1.4 | 1.29 to 1.41 | met in 4 runs of 6, and missed by 1% or less in the others |
| its p99 | 381 to 444 | 350 | 266 to 345 | met |
| a change's p99 | 1,689 to 1,747 | 1,480 | 1,527 to 1,588, and once 2,444 | **missed** |
| the leader's CPU | 178 to 204 | 80 | 156 to 205 | **missed,** and the ranges overlap |
| its KiB | 3,425 to 3,479 | 700 | 1,136 to 1,621 | **missed** |
| a witness's CPU | 5.0 to 5.3 | 3 | 4.4 to 5.1 | **missed** |
| its syncs | 3.3 | 2 | [2, and a reckoned 0.25](what-a-witness-writes.md#what-stands-in-the-way) | nearly met, and not counted again |
| a busy witness's writes, over the bytes of the changes | 5 | 2 | [under 2.1](what-a-witness-writes.md#a-vote-pins-its-draft) | the same |
| `harder/busy`: late of 25 | 1 to 6 | none | none in four runs | met in the final runs |
| its p50 | 1,899 to 2,314 | 700 | 864 to 1,161 | **missed** |
| a change's p99 | 36 to 40 s | 4.5 s | 6.0 to 10.7 s | **missed** |
| `failover`: worst | 1,117 to 1,176 | 1,000 | 644 to 653 | met, for a kill, a pause and a cut |
| `harder/schemers`: late; worst | | none; 2,000 | none; 1,593 | met, in one run of its first 60 s |
| `bursts` | | the same | none; 1,798 | met, in one run of its first 72 s |
| `target/last-replica` | | the same | none; 362, and 5,274 of all ticks | met for the covered ticks, in one run of its first 75 s |
| `target/continents`, simulated: p99 | 1,760 | 1,500 | 1,440 | met, in one run |
| a handover, from the last approval | 8 to 25 late ticks | 4 s, none late | [5 s, and none late](release-0-8-on-separate-machines.md#the-target), on separate machines. The ticks after it took up to 2.6 s | **missed** for the time |
| no scenario is later than before | | | [the simulated `failover`](#simulated) is, at its worst: 1,301 against 1,135. [An overload on separate machines](release-0-8-on-separate-machines.md#the-overload) no longer has late ticks | **missed.** Not every scenario was played |

[Work off a busy tick's path](work-off-a-busy-ticks-path.md) has the measured causes for the CPU, and [the table of phases](where-the-time-goes-by-phase.md) those for the busy zone.

[Every aim for a large zone](every-aim-for-a-large-zone.md) has a page of its own.

## `steady`, 30 s

No tick was late, and no promise was broken. The floor was 172 to 177. The host took 1% of the first run of 0.7.1, and 0% of the others.

| commit | p50 | worst | a change's p99 | a witness's CPU | the leader's CPU | its KiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.1, cb358474 | 338, 338, 328 | 444, 421, 381 | 1,747, 1,707, 1,689 | 5.33, 5.09, 5.00 | 204, 187, 178 | 3,456, 3,479, 3,425 |
| **aa5254b2** | 241, 231, 228 | 266, 345, 277 | 1,545, 1,527, 1,545 | 4.42, 4.73, 4.49 | 156, 203, 170 | 1,136, 1,515, 1,470 |
| earlier: 0.7.1 | 345, 342, 341 | 401, 420, 436 | 1,726, 1,786, 1,736 | 5.46, 5.29, 5.32 | 212, 196, 194 | 3,574, 3,456, 3,485 |
| beside 66c2a73b | 244, 238, 238 | 282, 269, 336 | 1,562, 1,529, 1,619 | 4.32, 4.37, 4.75 | 150, 152, 178 | 1,111, 1,158, 1,580 |

In the final runs a witness sent 4.7, 6.0 and 6.1 KiB, and took 11 MiB. One of 0.7.1 sent 9.5 KiB.
A change waits longer than it must, since [the draft leaves 80 ms early](a-successor-finishes-the-work.md#what-it-costs). Before that, at ed6482ab, its p99 was 1,440 to 1,482 in four runs of six. But three of the six had a tick of 454 to 535.

### Against the first version

These took turns on another machine. Each build played its own lab on today's scenario file. The old lab does not report a change's wait.

| commit | late | p50 | worst | floor | a change's p99 | a witness's CPU | the leader's CPU | its KiB | the host took |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 947d9cb | **29,** 0, 0 | 4,958, 331, 350 | never, 459, 463 | 172, 176, 177 | | 19.89, 8.05, 8.76 | 2,257, 892, 851 | 23,896, 3,016, 2,614 | **11,** 0, 1% |
| **aa5254b2** | 0, 0, 0 | 243, 237, 238 | 298, 344, 337 | 172, 177, 177 | 1,558, 1,588, **2,444** | 4.63, 5.14, 4.61 | 171, 205, 166 | 1,249, 1,621, 1,277 | 0% |

The first version's first run was also the machine's first. Its host held it back and the lab's switch was 1.3 s late, so that run is no fair comparison.
Against the other two, the median is 30% shorter, a witness uses a little over half of the CPU, and the leader a fifth.
A run has so few changes that two which miss their tick set the p99. We did not trace the 2,444.

## `failover`, 65 s

A fifth of the witnesses are away. The leader is killed 100 ms after a tick, paused 50 after another, and cut off 150 after a third. No tick was late, and no promise was broken. The floor was 231, and the host took 0% of every run.

| commit | p50 | killed | paused | cut off | a change's p99 | a witness's CPU | the leader's CPU | its KiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.1, cb358474 | 445, 439, 439 | 978, 952, 957 | 1,176, 1,117, 1,155 | 916, 895, 902 | 2,160, 2,259, 2,074 | 4.65, 4.73, 4.59 | 133, 131, 136 | 2,392, 2,401, 2,413 |
| **aa5254b2** | 287, 288, 288 | 337, 367, 358 | 323, 334, 321 | 645, 644, 653 | 1,889, 1,927, 1,968 | 4.18, 4.21, 4.08 | 146, 153, 140 | 1,391, 1,298, 1,294 |
| earlier: 0.7.1 | 426, 440, 436 | 916, 922, 930 | 1,132, 1,197, 1,154 | 1,009, 1,006, 989 | 2,253, 2,046, 2,287 | 4.35, 4.51, 4.50 | 120, 124, 121 | 2,389, 2,378, 2,385 |
| beside eefae321 | 287, 290, 288 | 349, 359, 344 | 325, 342, 342 | 617, 653, 693 | 1,914, 1,972, 2,008 | 3.88, 4.18, 3.98 | 128, 158, 139 | 1,322, 1,309, 1,307 |

Every other tick took 420 or less with aa5254b2, and 390 or less with eefae321. The busiest replica uses a tenth more CPU than that of 0.7.1. We did not trace that, nor why a cut costs 300 more than a kill.

## `harder/busy`, 25 s

The host took at most 1% of any run. No promise but that of time was broken.

| commit | late | p50 | worst | a change's p99, s | a witness's CPU | the leader's CPU | its KiB | machine busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.1, cb358474 | 6, 1, 2 | 2,314, 1,998, 1,899 | 3,950, 3,025, 3,392 | 40, 36, 37 | 9.5, 9.7, 9.4 | 726, 725, 741 | 14,943, 14,437, 14,117 | 79, 80, 79% |
| **aa5254b2** | 0, 0, 0 | 1,161, 951, 864 | 1,969, 1,404, 1,353 | 8.8, 6.7, 6.0 | 11.3, 11.5, 11.3 | 708, 658, 668 | 11,792, 11,681, 12,787 | 90, 90, 89% |
| earlier: 0.7.1 | 16, 8, 5 | 3,122, 2,684, 2,510 | 3,801, 3,986, 4,154 | 49, 52, 35 | 8.9, 10.2, 9.5 | 821, 821, 775 | 18,120, 16,902, 15,084 | 77, 79, 79% |
| beside 99432e01 | 0, 0, 0 | 942, 830, 406 | 1,637, 2,656, 537 | 16, 19, 3.2 | 10.8, 10.7, 11.1 | 726, 437, 499 | 11,459, 6,422, 7,250 | 87, 86, 87% |

The machine is at its edge. Only the third run of 99432e01 kept up. Release 0.7.1 also did better in the final runs than in the earlier ones, so the difference between the two sets may be the machine's. A witness of 0.7.1 uses less CPU because it gets through fewer of the changes.
In the final runs the lab's switch was 39 to 77 late at p99. **A sound witness was left out of 17, 12 and 14 full certificates in a row.** With 0.7.1 it was 3, 3 and 1, but that release had no full certificate at all for 15, 12 and 7 of the 25 ticks.
[Two earlier runs](a-stream-that-fills-its-links.md#harderbusy-with-2000-processes-still-overloaded) of nearly the same code had a p50 of 1,957 and 1,045, and the first had **five late ticks.**

A trial of the commands with 20 witnesses, on a machine that was 99% busy and had a third of its time stolen, starved 0.7.1 and 99658fb9 alike. They had 20 and 25 late ticks, and changes that were still unpublished when the lab gave up. We did not trace that.

## A first load

    halden-lab race --delegations 1000000 --nsec3 --skip updates,re-signing --out out/race

Three replicas, four witnesses and the resolver. The host took at most 0.1%. Both sides served the same 4,400,022 records in every run.

| | 38943846, before [one layout](one-layout.md) | **120994c4** |
| --- | --: | --: |
| Halden, s | 35.8, 26.8, 26.7 | 22.1, 20.9, 20.7 |
| the Knot secondary, s | 9.5, 7.1, 6.9 | 7.4, 6.8, 7.1 |
| times Knot's | 3.8, 3.8, 3.9 | 3.0, 3.1, 2.9 |
| the costliest replica's CPU, s | 109, 96, 100 | 71, 66, 67 |
| Knot's | 9.7, 7.3, 7.2 | 7.7, 7.0, 7.3 |
| a witness's | 17, 12, 12 | 12, 11, 11 |
| the resolver's | 82, 77, 74 | 42, 40, 40 |
| MiB that a replica writes, for a zone of 252 | 1,895, 1,893, 1,893 | 786, 786, 787 |
| a witness | 961 in each | 675 in each |
| a replica's peak without files, MiB | 426, 447, 443 | 432, 414, 461 |
| a witness's | 140, 161, 153 | 116, 114, 125 |
| the longest time between statements, s | 1.03, 1.06, 1.07 | 1.06, 1.13, 1.07 |

One whole race of 958ca553, with 20 s of updates, had 24 cores, while simulations ran on the other eight. The host took 0.1%. Both sides served the same records after each phase, and no two statements were over 1.14 s apart.

| s | the Knot secondary | Halden | the costliest replica's CPU |
| --- | --: | --: | --: |
| first load | 12.4 | 29.6 | 78 |
| an update: p50, p99 | 3.8, 6.0 | 6.4, 8.9, or 2.8 and 3.0 behind | 18 |
| a takedown behind a re-signing | 45.3 | 56.1 | 103 |

## Harder scenarios

One run each of aa5254b2, in this order on one machine, after 3 s of `steady` to warm it up (p50 244, worst 245). The host took 0% of each, and no promise was broken. The first three kept timelines, for [the table of phases](where-the-time-goes-by-phase.md).

| scenario | p50 | worst | floor | late | a change's p99 | a witness's CPU | the leader's CPU; KiB | machine busy | full certificates in a row without a sound witness |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `steady`, 30 s | 234 | 253 | 177 | 0 | 1,533 | 4.74 | 174; 1,217 | 37% | 1 |
| `harder/busy`, 25 s | 932 | 1,548 | 174 | 0 | 10,696 | 11.37 | 706; 12,321 | 90% | 17 |
| `bursts`, 72 s | 247 | 1,798 | 171 | 0 | 10,305 | 8.14 | 398; 4,609 | 64% | 6 |
| `harder/schemers`, 60 s | 298 | **1,593** | 272 | 0 | 3,183 | 9.47 | 646; 8,118 | 75% | 12 |
| `target/last-replica`, 75 s: the 49 covered ticks | 302 | 362 | 172 | 0 | 1,675 | 6.26 | 231; 1,983 | 48% | 1 |

- The slowest ticks of `harder/schemers` came during the costly requests: 1,593, 1,002 and 967. The earlier run's worst was 641. We did not trace the difference.
- In `bursts` the batches took 3.4 and 10.5 s. The six slowest ticks came during the second. The lab's switch was 626 late at p99, and 30,384 packets met full sockets. In `harder/busy` those figures were 36 and 1,559.
- Of all 75 ticks of `last-replica`, the worst took 5,274, when all three replicas were wiped. The slowest after two replicas died took 1,859.

The same runs of 9b583e8c, on another machine:

| scenario | p50 | worst | floor | late | a change's p99 | a witness's CPU | the leader's CPU; KiB | machine busy |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `steady`, 30 s | 233 | 254 | 177 | 0 | 1,541 | 4.75 | 182; 1,303 | 37% |
| `harder/busy`, 25 s | 2,049 | 3,711 | 172 | **4** | 30,301 | 11.14 | 793; 15,754 | 91% |
| `bursts`, 72 s | 240 | 1,889 | 171 | 0 | 12,580 | 7.87 | 379; 4,595 | 62% |
| `harder/schemers`, 60 s: false figures, then costly requests | 327 | 641 | 273 | 0 | 2,701 | 9.46 | 729; 8,059 | 77% |
| `target/last-replica`, 75 s: the 49 covered ticks | 306 | 390 | 172 | 0 | 1,689 | 6.08 | 215; 1,977 | 49% |

- In `harder/busy` and `bursts` the lab's switch fell behind too. It was 689 and 834 late at p99, and 42,036 and 67,768 packets met full sockets. In the three runs of `harder/busy` without timelines it was 30 to 77 late, and no socket was full.
- In `bursts` the batches of 200 and 1,400 delegations took 3.3 and 11.7 s. The five slowest ticks came during the second.
- In `last-replica` the ticks that are not covered took longer. The one at which two replicas died took 2,429. All three were then wiped and down for 3 s, and the first of those ticks took 5,132.

## Simulated

Whole scenarios with 2,000 witnesses, one run each of 958ca553, and of 9b583e8c for the last. At 99658fb9 all five gave the same figures again, to the millisecond. No tick was late, and no promise was broken. Cells are p50 / p99 / worst, and a change's p99.

| scenario | 0.7.1 | 0.8.0 |
| --- | --- | --- |
| `steady` | 272 / 281 / 292; 1,647 | 222 / 232 / 234; 1,517 |
| `quarter` | 467 / 671 / 877; 1,916 | 314 / 453 / 485; **2,362** |
| `liars` | 402 / 631 / 1,148; 1,852 | 286 / 517 / 944; 1,801 |
| `failover` | 398 / 1,012 / 1,135; 2,105 | 284 / **1,293 / 1,301**; 1,815 |
| `target/continents` | 470 / 1,760 / 1,760 | 396 / 1,440 / 1,440; 2,429 |

**Ten ticks of `failover` take 1.2 to 1.3 s, and are slower than any of 0.7.1's.** They come while the former leader is paused or cut off. Real processes took 390 or less for those of them that they played.
The cause is [the simulator's submitter](a-successor-finishes-the-work.md#what-is-left), which begins with a random replica, also one that does not answer. Its second try misses the draft, which now leaves earlier.
In a trial whose submitter began with the replica that had last taken a change, much as the real one does, two of the ten were left: the two after the cut. The simulator was not changed. We did not trace why a change waits longer in `quarter`.

### Many changes

These are `load/overload` for 20 s at other rates, with witnesses of 50 Mbit/s, one run each of 99658fb9. As [before](a-stream-that-fills-its-links.md), 256 witnesses are in 16 groups. No tick was late.
Cells are a tick's p50 and worst, and then a change's p50 and p99. The earlier runs took 10 s, and came before [the limit on an overload](an-overload-waits.md).

| changes a second; the leader's Mbit/s | earlier | 99658fb9 |
| --- | --- | --- |
| 1,000; 100 | 283, 322; 1,585, 2,893 | 275, 328; 1,565, 2,602 |
| 2,000; 100 | 294, 400; 2,504, 4,308 | 272, 391; 3,306, **not by the end.** In 10 s: 277, 391; 2,963, not by the end |
| 2,000; 200 | | 274, 354; 1,527, 2,696 |
| 3,000; 200 | 292, 313; 1,495, 1,997 | 278, 302; 1,883, **4,154** |
| 3,000; 1,000 | 253, 276; 1,490, 2,562 | 244, 292; 1,458, 1,955 |
| 5,000; 1,000 | 265, 399; 1,762, 3,217 | 252, 368; 2,320, **7,577** |

The log still carries 3,000 changes a second with 200 Mbit/s, and 5,000 with a gigabit, but their slowest changes wait twice as long. We infer that they queue while the stream grows.

The next runs have all 2,000 witnesses. None had a late tick.

| scenario | a tick's p50, worst; a change's p50, p99 | KiB a second: a witness; the leader |
| --- | --- | --- |
| 300 changes a second for 20 s | 228, 242; 1,428, 1,943 | 101; 2,762 |
| the same, with three quarters behind NAT | 261, 429; 2,255, 3,587 | 155; 10,245 |
| 1,000 a second, with 100 Mbit/s at the leader and 50 at the witnesses | 267, 336; 1,845, 2,652 | 325; 7,398 |
| `load/busy-liars`: its 12 covered ticks | 312, 397; 1,756, 2,653 | |
| `load/busy-swallowed` | 1,363, 1,400; 7,625, not by the end | |
| `load/busy-at-the-edge` | 1,528, 1,764; 9,276, not by the end | |

## Not measured

`harder/schemers` and `harder/registry` were not simulated again. [Lost disks](seats.md#with-2000-real-processes) and a handover were not played again with 2,000 processes on one machine. [An overloaded authority on three cores](the-gates-pace.md) has still not been measured on a quiet machine.
