# The baseline

The baseline is commit `947d9cbdee0701f65b138ce9422aff61f16bd54f`, the first that ran at full size in the lab. Later
versions are measured against it. It passed six of the eleven public scenarios and failed five.

Each scenario was played once, at its full size and length, on a virtual machine that ran nothing else: AMD EPYC,
32 cores, 126 GiB, Linux 6.18, Go 1.26.8. There are 2,000 witnesses, except in `ten-hertz` (500) and `smoke` (60). The
witnesses were given the first zone as a file before time 0. [docs/lab.md](../lab/README.md) defines the figures.

## Waits

Times are in milliseconds. The waits are those of the covered ticks.

| scenario | result | p50 | p99 | max | floor | due | published | covered | late | violations | signers, min / p50 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| smoke | pass | 326 | 719 | 719 | 160 | 20 | 20 | 20 | 0 | 0 | 42 / 42 |
| steady | pass | 328 | 411 | 487 | 177 | 300 | 300 | 300 | 0 | 0 | 1400 / 1403 |
| failover | pass | 354 | 1,039 | 1,142 | 231 | 150 | 150 | 150 | 0 | 0 | 1400 / 1402 |
| amnesia | pass | 357 | 1,157 | 1,397 | 237 | 150 | 150 | 150 | 0 | 0 | 1400 / 1402 |
| five-relays | pass | 332 | 1,301 | 2,301 | 172 | 120 | 119 | 120 | 0 | 0 | 1400 / 1403 |
| ten-hertz | pass | 991 | 1,323 | 1,459 | 171 | 600 | 493 | 600 | 0 | 0 | 350 / 351 |
| liars | **fail** | 459 | 4,428 | 4,544 | 272 | 165 | 163 | 165 | 4 | 4 | 1400 / 1402 |
| lying-authority | **fail** | 4,467 | 20,877 | 20,877 | 161 | 110 | 61 | 28 | 18 | 39 | 1400 / 1400 |
| quarter | **fail** | 32,095 | 59,305 | 60,305 | 263 | 150 | 57 | 150 | 130 | 21 | 1400 / 1400 |
| bursts | **fail** | 55,948 | never | never | 171 | 120 | 38 | 120 | 91 | 21 | 1400 / 1405 |
| outage | **fail** | never | never | never | 154 | 150 | 20 | 71 | 64 | 21 | 1400 / 1400 |

No node crashed. The checker lists at most 21 violations of one promise.

- `liars` was late at 140-143 s, while 500 relays flooded. The five other kinds of lie made no tick late.
- `lying-authority` was late at 21-27, 41-46 and 61-65 s; `resume_ms` was 146 and `recover_ms` 3,121. Its 39 violations
  are more than lateness can account for. Only the first, a late tick, was kept, so which other promise broke is not known.
  [A later reconstruction](independent-review.md#the-second-review) points to a false alarm about missing evidence.
- `quarter` was late on every tick from 1 to 130 s.
- `bursts` was late on every tick from 30 s to the end, and none of its three bursts reached the probe: `batch_ms` is never.
- `outage` was late at 59-77 and 106-150 s; `resume_ms` was 20,558 and `recover_ms` 6,453.

## Costs

CPU and bytes are for each published statement, so a run that published few looks dearer. Each pair is the mean witness,
then the busiest replica.

| scenario | CPU, ms | sent, KiB | PSS, MiB | emulator late, ms: p50 / p99 / max | overrun | machine busy | set-up, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| smoke | 11.1 / 134 | 8.6 / 106 | 15.1 / 23 | 0.3 / 0.6 / 4 | 0 | 3% | 11 |
| steady | 7.9 / 842 | 6.9 / 2,997 | 11.6 / 260 | 0.3 / 2.3 / 40 | 1,283 | 60% | 22 |
| failover | 6.6 / 396 | 6.3 / 1,206 | 11.5 / 206 | 0.3 / 2.5 / 58 | 0 | 50% | 20 |
| amnesia | 8.4 / 831 | 10.9 / 3,417 | 12.7 / 285 | 0.3 / 4.0 / 43 | 0 | 64% | 19 |
| five-relays | 8.4 / 942 | 6.8 / 3,241 | 11.6 / 282 | 0.3 / 2.7 / 53 | 0 | 63% | 25 |
| ten-hertz | 5.3 / 195 | 3.8 / 440 | 13.7 / 96 | 0.3 / 2.5 / 25 | 0 | 87% | 5 |
| liars | 9.9 / 1,160 | 13.5 / 4,596 | 13.3 / 268 | 0.3 / 6.5 / 58 | 0 | 76% | 19 |
| lying-authority | 15.8 / 1,642 | 27.0 / 20,383 | 18.7 / 395 | 0.3 / 3,166 / 3,831 | 51,268 | 71% | 18 |
| quarter | 28.5 / 3,784 | 51.6 / 52,358 | 15.6 / 476 | 0.5 / 1,343 / 1,625 | 17,073 | 92% | 81 |
| bursts | 34.7 / 7,959 | 138.4 / 149,168 | 23.6 / 659 | 0.4 / 834 / 1,221 | 777 | 94% | 19 |
| outage | 65.7 / 11,599 | 128.5 / 117,448 | 15.6 / 660 | 0.4 / 1,625 / 1,787 | 53,811 | 75% | 33 |

## How far to trust it

In the last four rows the emulator itself fell seconds behind, so those waits measure an overloaded machine as well as
the protocol. They count as failures, but a ratio to them says little. The nodes made that load themselves: in `outage`
the busiest replica sent about 15 MiB a second, against 3 in `steady`.

One run gives no range. The only repeat is a 40 s run of `steady`, which gave p50 338 and max 505. The hypervisor took 4% of
the machine in `quarter`, 2% in `ten-hertz`, and under 1% elsewhere. In `failover`, 5,550 packets met full sockets.

## Reproducing a row

With the scenarios and the data in `../shared`, on an idle machine of that size:

    git checkout 947d9cbdee0701f65b138ce9422aff61f16bd54f
    go build -o bin/ ./cmd/...
    bin/halden-lab run ../shared/scenarios/steady.json --data ../shared/data --out out/steady --halden bin/halden

The figures are in `out/steady/report.json`. The command exits 1 if a tick was late or a promise broke.
