# What 0.8.0 costs

0.7.1 (cb358474) and 0.8.0 (248d6c84) ran in turn, three times each, with 2,000 processes on a quiet AMD EPYC of 32 cores. These are all the runs. Times are in ms, and p99 is also the worst. No tick was late, and no promise was broken.

    go run ./cmd/halden-lab run lab/scenarios/steady.json --duration 30 --data DATA --out out/steady
    go run ./cmd/halden-lab run lab/scenarios/failover.json --duration 40 --data DATA --out out/failover

| scenario | release | p50 | worst | a change's p99 | CPU a statement: a witness | the leader |
| --- | --- | --- | --- | --- | --- | --- |
| `steady` | 0.7.1 | 377, 328, 336 | 532, 386, 384 | 1,781, 1,695, 1,718 | 5.68, 5.00, 5.00 | 210, 184, 187 |
| | 0.8.0 | 325, 322, 333 | 392, 381, 405 | 1,684, 1,735, 1,715 | 5.04, 4.99, 5.06 | 259, 244, 258 |
| `failover` | 0.7.1 | 453, 436, 445 | 1,201, 1,204, 1,276 | 2,665, 2,393, 2,385 | 4.89, 4.68, 4.54 | 163, 148, 146 |
| | 0.8.0 | 438, 450, 436 | 1,499, 1,515, 1,494 | 2,592, 2,359, 2,667 | 4.57, 4.91, 4.59 | 194, 225, 195 |

The host took 4% of the very first run, and nothing of the others. In 40 s, `failover` kills the leader once and pauses it once.

The median wait is as it was. **The worst wait in `failover` is 220 to 310 ms longer, and the leader takes about a third more CPU at the median.** Both hold in all three pairs, and neither cause was traced.
Many lost disks [no longer make ticks late](seats.md#with-2000-real-processes).

[An overloaded authority on three cores](the-gates-pace.md) has still not been measured on a quiet machine.
