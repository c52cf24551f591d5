# What the fixes cost

2b0540e1 and ffefe216 ran in turn, three times each, with 2,000 processes on a quiet AMD EPYC of 32 cores. Times are in ms. No run had a late tick.

    go run ./cmd/halden-lab run lab/scenarios/steady.json --duration 20 --data DATA
    go run ./cmd/halden-lab run lab/scenarios/failover.json --duration 45 --data DATA

| scenario | build | p50 | worst | a change's p99 | CPU a statement: a witness | the leader |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | before | 339, 333, 326 | 388, 375, 366 | 1,707, 1,723, 1,720 | 4.91, 4.72, 4.65 | 121, 121, 113 |
| | after | 328, 311, 311 | 381, 336, 329 | 1,700, 1,677, 1,674 | 4.89, 4.40, 4.43 | 123, 106, 106 |
| `failover` | before | 426, 419, 412 | 1,109, 950, 954 | 2,044, 2,049, 2,041 | 4.46, 4.22, 4.09 | 105, 95, 88 |
| | after | 415, 415, 408 | 1,152, 1,134, 991 | 2,285, 2,267, 2,046 | 4.26, 4.08, 3.94 | 99, 90, 81 |

The machine grew quieter from run to run, so the lower figures of `steady` show no gain. In two fail-overs of three, the worst tick and the slowest changes took about 200 ms longer. That was not traced.

## Exact deposits

[F1121](bugs/F1121-two-full-certificates-of-one-statement.md) has 1,101 witnesses keep each full certificate. 2b0540e1 and aab357c3 played `five-relays` for 45 s, in the same way. No tick was late.

| build | p50 | worst | a full certificate's p50 | CPU a statement: a witness | the leader | the leader's KiB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 352, 355, 348 | 448, 411, 369 | 1,476, 1,438, 1,453 | 4.83, 4.58, 4.49 | 124, 110, 103 | 1,466, 1,455, 1,441 |
| after | 361, 345, 352 | 430, 400, 390 | 1,678, 1,681, 1,661 | 5.00, 4.73, 4.80 | 144, 126, 125 | 2,438, 2,425, 2,493 |

## Lodging on a threshold

Since the fix of F2260, a threshold of witnesses sync every draft. 2b0540e1 and 382d5022 played `five-relays` in the same way. No tick was late. The host took 17% of the first run, and up to 6% of the others.

| build | p50 | worst | a full certificate's p50 | CPU a statement: a witness | the leader | the leader's KiB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 439, 322, 343 | 660, 358, 416 | 1,479, 1,382, 1,398 | 6.05, 4.51, 4.94 | 162, 113, 123 | 2,141, 1,425, 1,493 |
| after | 372, 333, 354 | 512, 546, 483 | 1,637, 1,622, 1,631 | 5.77, 5.48, 5.52 | 216, 204, 207 | 3,652, 3,648, 3,577 |

## A signed zone behind Knot

Versions are now [transferred whole](bugs/F1273-a-false-ixfr-is-cosigned.md), unless `believe_ixfr` is set. 2b0540e1 and fd7118d9 ran in turn, on the same kind of machine. Times are in seconds.
The race sets `believe_ixfr`, so for the default that line of `lab/race/field.go` was changed.

    go run ./cmd/halden-lab race --delegations 100000 --nsec3 --duration 20s --out out/race

| build | first load | an update's p50 | its p99 | re-signing | a replica's CPU for the updates |
| --- | --- | --- | --- | --- | --- |
| before | 10.4, 9.6, 10.0 | 1.99, 1.92, 2.00 | 2.98, 2.98, 2.98 | 8.4, 9.2, 8.1 | 1.6, 1.7, 1.7 |
| after, with `believe_ixfr` | 9.7, 9.4, 9.8 | 1.98, 2.01, 1.99 | 2.96, 3.00, 2.99 | 9.2, 8.1, 8.1 | 1.7, 1.6, 1.7 |
| before | 10.9, 9.6, 10.3 | 2.01, 1.99, 2.00 | 3.00, 2.98, 3.00 | 9.1, 9.3, 9.3 | 1.6, 1.8, 1.6 |
| after, by default | 11.1, 10.5, 10.0 | **3.22, 3.42, 3.38** | **4.90, 4.95, 4.94** | 9.3, 8.3, 9.0 | **14.3, 14.2, 13.7** |

So at 440,000 records the default costs an update 1.4 s, and a replica eight times the CPU. Both sides served the same records in all twelve runs.

Not measured: the rate of changes, and larger zones by default.

## With all the fixes

2b0540e1 and a4db75f5 played `steady` and `failover` as above. No tick was late. The host took 3% and 1% of the last two runs, and nothing of the others. Only the fix of F2627 and two small repairs came later.

| scenario | build | p50 | worst | a change's p99 | CPU a statement: a witness | the leader |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | before | 322, 318, 316 | 374, 413, 373 | 1,692, 1,689, 1,683 | 4.74, 4.50, 4.40 | 127, 106, 103 |
| | after | 348, 331, 401 | 514, 422, 541 | 1,841, 1,693, 1,745 | 5.40, 5.07, 6.26 | 206, 179, 286 |
| `failover` | before | 427, 404, 425 | 1,108, 942, 941 | 2,031, 1,957, 2,037 | 4.41, 4.05, 4.35 | 108, 88, 105 |
| | after | 443, 434, 464 | 1,350, 1,238, 1,375 | 2,448, 2,044, 2,508 | 4.72, 4.50, 5.47 | 136, 124, 177 |

The race against Knot was played by 2b0540e1 and b83d2c5f. Times are in seconds, and both sides served the same records in all twelve runs.

| build | first load | an update's p50 | its p99 | re-signing |
| --- | --- | --- | --- | --- |
| before | 9.8, 9.3, 10.4 | 1.98, 1.98, 2.02 | 3.00, 2.97, 3.00 | 8.4, 9.1, 9.1 |
| after, with `believe_ixfr` | 9.6, 10.0, 9.9 | 2.00, 2.01, 1.99 | 2.99, 3.00, 2.98 | 8.4, 10.2, 9.4 |
| before | 9.8, 9.5, 10.0 | 1.99, 1.98, 1.99 | 2.99, 2.98, 2.97 | 8.1, 9.2, 9.1 |
| after, by default | 9.4, 9.9, 9.6 | 3.03, 3.44, 2.86 | 4.01, 4.98, 3.94 | 9.4, 9.4, 9.4 |

**A busy zone on one machine is late more often, and the cause was not found.** These are two trials of `harder/busy` for 25 s, each on a machine of its own. The host took 53% of the very first run, and up to 2% of the others.

| build | late ticks of 25 | p50 | worst | a change's p50, s | the leader's CPU | cores busy, % |
| --- | --- | --- | --- | --- | --- | --- |
| 2b0540e1 | 25, 0, 0 | 10,981, 1,164, 1,275 | 18,504, 2,374, 2,803 | 76, 6.2, 5.8 | 873, 603, 555 | 87, 83, 84 |
| 8f930717 | 13, 5, 8 | 3,036, 2,002, 2,766 | 4,103, 3,297, 3,379 | 17.7, 12.2, 13.6 | 662, 671, 756 | 73, 75, 77 |
| 97c7745a, just before F2260's fix | 11, 6, 12 | 2,710, 2,823, 2,913 | 4,352, 3,286, 4,117 | 11.6, 10.3, 11.4 | 773, 624, 721 | 85, 80, 80 |
| f7e35c55, just after it | 11, 4, 0 | 2,944, 2,315, 1,443 | 4,414, 3,937, 2,815 | 14.5, 13.4, 9.7 | 806, 783, 628 | 76, 78, 80 |

The guess was that lodging on a threshold had done it. The second trial speaks against that, though it had no run of 2b0540e1 as a control. In the simulator no payload travels twice, and leaving out the repeated asks gains nothing.
The one disk of all 2,000 is the next suspect, since the lab counts waiting for it as idle. That was not measured. It is part of [F84](bugs/F84-late-ticks-with-2000-processes-on-one-machine.md).

Many lost or restored disks among 2,000 processes now make ticks late: [F2901](bugs/F2901-notices-starve-a-crowded-machine.md) has the runs.
