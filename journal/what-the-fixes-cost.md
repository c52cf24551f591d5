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

Not measured: the rate of changes, and a signed zone behind Knot, whose versions are now [transferred whole](bugs/F1273-a-false-ixfr-is-cosigned.md).
