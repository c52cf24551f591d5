# What 0.8.0 costs

**Against 0.7.1, the median wait is about 30% shorter, and so is the worst wait in a fail-over. `harder/busy` is no longer late.**
But three quiet runs of six had one tick slower than any of the runs of 0.7.1 beside them, the simulator's worst fail-over is 215 ms longer, and the aims for CPU are missed by far.

Times are in ms. Unless a section says otherwise, 2,000 processes had a virtual AMD EPYC of 32 cores to themselves. Those machines have no IFMA, so [the faster pairing](a-pairing-in-eight-lanes.md) is in none of these figures.
The runs are so short that p99 is also the worst. CPU and KiB are for one statement. "The leader" is the busiest replica. The code of ed6482ab is that of the release.

    go build -o bin/ ./cmd/...
    bin/halden-lab run lab/scenarios/steady.json --duration 30 --halden bin/halden --data DATA --out out/steady --no-table

Older builds keep no timelines, and lack the last flag.

## Against the aims

| | 0.7.1 | aim | 0.8.0 | |
| --- | --- | --- | --- | --- |
| `steady`: p50 over the floor | 1.9 to 2.1 | 1.4 | 1.28 to 1.45 | met in 4 runs of 6 |
| its p99 | 382 to 426 | 350 | 286 to 535 | **missed** in 4 of 6 |
| a change's p99 | 1,701 to 1,724 | 1,480 | 1,440 to 2,129 | **missed** in 3 of 6 |
| the leader's CPU | 171 to 200 | 80 | 151 to 177 | **missed** |
| its KiB | 3,447 to 3,507 | 700 | 1,063 to 1,666 | **missed** |
| a witness's CPU | 4.9 to 5.5 | 3 | 4.4 to 4.7 | **missed** |
| its syncs | 3.3 | 2 | [2, and a reckoned 0.25](what-a-witness-writes.md#what-stands-in-the-way) | nearly met |
| a busy witness's writes, over the bytes of the changes | 5 | 2 | [under 2.1](what-a-witness-writes.md#a-vote-pins-its-draft) | nearly met |
| [`harder/busy`](what-a-witness-writes.md#all-together), at a8bb03b9: late of 25 | 2 to 13 | none | none | met |
| its p50 | 1,996 to 3,023 | 700 | 920 to 1,012 | **missed** |
| a change's p99 | 39 to 64 s | 4.5 s | 14 to 19 s | **missed** |
| `failover`: worst | 1,179 to 1,251 | 1,000 | 839 to 868 | met, for a kill and a pause |
| `harder/schemers`: late; worst | | none; 2,000 | none; 1,502 | met, in one run of its first 60 s |
| `bursts` | | the same | 1; 3,043 | **missed,** in one run |
| `target/last-replica` | | the same | none; 447 | met for the covered ticks, in one run of its first 75 s |
| `target/continents`, simulated: p99 | 1,760 | 1,500 | 1,746 | **missed** |
| a handover, from the last approval | 8 to 25 late ticks | 4 s, none late | [3.0 s simulated, and 3.9 s with 150 processes](a-quick-handover.md#numbers). [8 late of 90](the-target-on-separate-machines.md#the-handover) with 2,000 under load | **missed** at full size |
| no scenario is later than before | | | the simulated `failover` is, at its worst | **missed** |

[What a witness writes](what-a-witness-writes.md#what-stands-in-the-way) has the measured causes for a witness's CPU and the busy zone. The other misses were not traced.

## `steady`, 30 s

Each pair of builds took turns on one machine. No tick was late, and no promise was broken.

| commit | p50 | worst | a change's p99 | a witness's CPU | the leader's CPU | its KiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.1, cb358474 | 330, 362, 325 | 412, 426, 382 | 1,701, 1,716, 1,724 | 5.22, 5.46, 4.91 | 189, 200, 171 | 3,451, 3,507, 3,447 |
| **ed6482ab,** beside it | 242, 237, 227 | 286, 484, 454 | 1,440, 2,129, 1,482 | 4.66, 4.68, 4.40 | 165, 177, 162 | 1,265, 1,666, 1,556 |
| the first version, 947d9cb | 399, 310, 337 | 546, 439, 508 | | 8.11, 7.79, 8.45 | 542, 822, 861 | 1,020, 2,646, 2,941 |
| **ed6482ab,** beside it | 241, 250, 244 | 293, 535, 353 | 1,461, 1,681, 1,449 | 4.37, 4.66, 4.41 | 153, 152, 151 | 1,125, 1,063, 1,218 |
| cb358474 | 377, 328, 336 | 532, 386, 384 | 1,781, 1,695, 1,718 | 5.68, 5.00, 5.00 | 210, 184, 187 | |
| 248d6c84, beside it: before the shorter tick | 325, 322, 333 | 392, 381, 405 | 1,684, 1,735, 1,715 | 5.04, 4.99, 5.06 | 259, 244, 258 | |
| db7e47ae alone, for 20 s, with timelines | 244, 244, 236 | 361, 290, 252 | 1,516, 1,455, 1,441 | 5.17, 5.09, 4.61 | 192, 169, 154 | 1,409, 979, 880 |

The floor was 172 to 177. The host took 1% of the run with p50 362, 4% of that with 377, 2 and 3% of db7e47ae's first two, and nothing of the others.
A witness of ed6482ab sent 4.8 to 6.5 KiB and took 11 MiB. One of 0.7.1 sent 9.5 KiB.

**The slow ticks are single ones.** In the runs with 484, 454 and 535, the next slowest took 270, 307 and 290.
That fits [a draft whose relays fell behind](drafts-go-by-the-relays.md#when-the-relays-fail), which costs 100 to 300 ms, but these runs kept no timelines to show it.

## `failover`, 40 s

The leader is killed once and paused once. The floor was 228 to 240. No tick was late, and no promise was broken.

| commit | p50 | worst | a change's p99 | a witness's CPU | the leader's CPU | its KiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.1, cb358474 | 442, 450, 438 | 1,179, 1,229, 1,251 | 2,393, 2,362, 2,057 | 4.81, 4.84, 4.64 | 154, 165, 147 | 2,567, 2,591, 2,522 |
| **ed6482ab,** beside it | 298, 311, 303 | 839, 868, 842 | 1,921, 2,230, 2,029 | 4.34, 4.45, 4.18 | 154, 170, 143 | 1,042, 1,291, 1,019 |
| cb358474 | 453, 436, 445 | 1,201, 1,204, 1,276 | 2,665, 2,393, 2,385 | 4.89, 4.68, 4.54 | 163, 148, 146 | |
| 248d6c84, beside it | 438, 450, 436 | 1,499, 1,515, 1,494 | 2,592, 2,359, 2,667 | 4.57, 4.91, 4.59 | 194, 225, 195 | |
| db7e47ae alone, with timelines | 295, 295, 294 | 842, 832, 854 | 2,400, 2,686, 2,433 | 4.23, 4.46, 4.34 | 146, 151, 146 | |

In db7e47ae's worst tick the leader dies at +100. The standby asks for the lead at +500, stamps at +540, has the certificate at +815 and serves it at +835.
[Where the time goes](where-the-time-goes-by-phase.md) explains the 1,500 of 248d6c84.

## Harder scenarios

One run each of ed6482ab.

| scenario | p50 | worst | floor | late | a change's p99 | a witness's CPU | the leader's CPU; KiB | machine busy |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `harder/schemers`, 60 s: false figures, then costly requests | 494 | 1,502 | 273 | 0 | 3,411 | 9.66 | 712; 8,082 | 77% |
| `bursts`, 72 s | 314 | 3,043 | 171 | **1** | 16,758 | 8.00 | 374; 4,741 | 63% |
| `target/last-replica`, 75 s: the 49 covered ticks | 327 | 447 | 172 | 0 | 1,737 | 6.59 | 237; 1,892 | 51% |

- In `bursts` the batches of 200 and 1,400 delegations took 3.4 and 15.5 s. The five slowest ticks were 68 to 72, during the second. The lab's switch was then not to be trusted: it was 518 late at p99, and 15,118 packets met full sockets.
- In `last-replica` the ticks that are not covered took longer. The one at which two replicas died took 2,476. All three were then wiped and down for 3 s, and the first of those ticks took 5,266.

## Simulated

Whole scenarios with 2,000 witnesses, one run each. No tick was late, and no promise was broken. Cells are p50 / p99 / worst, and a change's p99.

| scenario | 0.7.1 | ed6482ab |
| --- | --- | --- |
| `steady` | 272 / 281 / 292; 1,647 | 224 / 235 / 238; 1,450 |
| `quarter` | 467 / 671 / 877; 1,916 | 393 / 512 / 746; 1,933 |
| `liars` | 402 / 631 / 1,148; 1,852 | 319 / 513 / 922; 1,731 |
| `failover` | 398 / 1,012 / 1,135; 2,105 | 287 / **1,344 / 1,350**; 1,921 |
| `target/continents` | 470 / 1,760 / 1,760 | 460 / 1,746 / 1,746; 2,741 |
| `harder/schemers` | 272 / 613 / 616; 1,925 | stopped after 260 s of work, as was a run of its first 60 s |
| `harder/registry` | 461 / 1,080 / 1,080; 2,499 | not played |

The first 60 s of the first three were played as well. Their medians and worst ticks were those above, to within 1 ms.

**Two ticks of the whole `failover` are slower than any of 0.7.1's.** It also cuts the leader off, wipes it and rolls it back, which the real runs of 40 s do not reach. We did not find which faults those two ticks met, or try other seeds.

## Not measured

[Lost disks](seats.md#with-2000-real-processes) and a handover were not played again with 2,000 processes on one machine. [An overloaded authority on three cores](the-gates-pace.md) has still not been measured on a quiet machine.
