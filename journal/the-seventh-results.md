# The seventh results

*Overtaken by [the eighth results](the-eighth-results.md).*

With [lean segments](lean-segments.md), and [a leader that asks less](what-the-leader-costs.md). The figures are of `7e26e5a` unless they say otherwise. Waits are p50 / p99 / worst, in ms.

## What is missed

| aim | measured |
| --- | --- |
| `harder/busy`, 2,000 processes on one machine: no late tick, changes within 2,500 ms | **0, 0, 3 and 2 late ticks in four runs, and changes take 7 to 8 s at the median.** On separate machines it is met: a worst tick of 322, and changes within 1,696 |
| no late tick in the other runs with 2,000 processes | With [the independent check's](the-closing-check.md) clients added, **`bursts` had 8 late ticks and a handover 4,** the worst 5.4 s. The emulator fell behind in both. `bursts` alone had none in its first 80 s, but a tick of 2,484. A handover of 1,000 was on time; none of 2,000 has been |
| no violation under any strategy | 1 of 48, on the worst paths with 200 witnesses and 1,000 changes a second, **left acknowledged changes unpublished for over 16 statements.** They are out when the run goes on. On those paths that also happens at ten ticks a second, where 16 statements are 1.6 s |
| `steady` with processes: the leader at most 60 ms, a witness 4 ms | **89 to 93 ms,** and 4.5 to 4.6 |
| the simulator's medians within 10% of real machines' | 12% in `busy`, 14% in `quarter` and 20% in `registry`. The other three are within 2% |
| `harder/registry`, simulated: changes within 2,000 at p99 | 2,119. The run has a fail-over; without one it is 1,662 |
| `five-relays`, simulated: p99 at most 1.5 times the floor | 1.51 |
| about 3,000 lines and 40 constants | **4,925 lines against 4,900,** and about 70 constants against 117. The tree and the stream have 3,150 lines, and the directory, the pacer and fetching the rest. The path can now be explained, but it is no smaller |

**Found last, and not mended:** simulated with 2,000 witnesses, four statements a second and no distance, the leader falls behind while the network starts. It asks everyone several times in each round, and
rounds take seconds. We saw it because `TestAccomplices` failed from `30c950d` on: the lead moved, and the new liar chose a statement that all had seen. In a scenario it now chooses another; in storms it is as it was, at a second reader's wish. We do not know whether the overload is older than that commit.

## The simulator, at 2,000 witnesses

One run each, with no late tick and no violation in any. The old path is `fa263eb`, from [the sixth results](the-sixth-results.md).

| scenario | floor | old | new | the aim |
| --- | --: | --- | --- | --- |
| `steady` | 177 | 243 / 255 / 257 | 243 / 251 / 255 | p99 1.42 × floor: met |
| `five-relays` | 171 | 245 / 255 / 257 | 243 / 259 / 267 | 1.51 ×: missed |
| `quarter` | 263 | 344 / 492 / 719 | 339 / 643 / 644 | worst 2.4 ×: met |
| `liars` | 272 | 339 / 712 / 822 | 301 / 599 / 906 | met |
| `failover` | 231 | 316 / 906 / 956 | 318 / 843 / 930 | met |
| `bursts` | 171 | 254 / 345 / 353, batch 6.3 s | 247 / 308 / 315, batch 2.3 s | met |
| `ten-hertz` | 171 | 258 / 394 / 569 | 250 / 405 / 599 | |
| `harder/busy` | 174 | 286 / 3,258, 1 late | 251 / 320 / 320, changes 1,652 | |
| `harder/registry` | 174 | median 5,257 in 30 s | 264 / 816 / 816, changes 2,119 | p50 1.5 ×: met |
| `harder/migration` | 171 | 252 / 351, batch 32 s | 247 / 322 / 322, batch 8.2 s | met |
| `harder/schemers` | 272 | halts | 243 / 419 / 439 | met |
| `harder/million` (60 witnesses) | 182 | | 265 / 338 / 753, batch 10.3 s | |
| `amnesia`; `outage`; `lying-authority` | | | worst 455; 246; 243 | |
| the 19 in `rough/` | | worst 2,271 | worst 2,097 | met |
| the 9 in `load/` | | | worst 2,216 | |
| of those, `overload`: three times the capacity | 174 | | 268 / 313 / 313 | met |
| the 9 in `attacks/` | | | worst 889 on ordinary paths, and 2,200 on the worst | met |
| `steady` at 10,000, for 20 s | 172 | | 262 / 270 / 270 | met |

| changes a second, for 20 s | 5 | 50 | 200 | 500 | 1,000 |
| --- | --: | --: | --: | --: | --: |
| a tick's p99: old | 260 | 328 | 280 | 4,277 | never |
| new | 259 | 259 | 267 | 284 | 300 |
| a change's p99: old | 1,249 | 1,255 | 4,887 | never | never |
| new | 1,625 | 1,636 | 1,655 | 1,657 | 1,662 |

| storms from new seeds | commit | failed |
| --: | --- | --- |
| 20,000 | `3b353b2` | none |
| 48,000 | `91fca94` | [one](what-the-seeds-found.md), which was mended. The thirteen that failed on the old path pass |
| 13,000 | `686bccb` and `bfe3999` | none |
| 12,000 | `7e26e5a` | none |

So the 100,000 in one sweep are still those of the sixth results. [The hostile reading](a-hostile-reading-of-the-new-path.md#a-third-reading) has the strategies that were played on busy zones.

## One machine, 2,000 processes

Old (`64e21c0`) and new (`d859d10`) alternately, on 32 cores with nothing else running. The two runs with a star had 5 and 6% stolen, so their waits prove little. The rest had at most 3%.

| | run | old: p50 / worst | witness, leader ms | new: p50 / worst | witness, leader ms |
| --- | --- | --- | --- | --- | --- |
| `steady`, 40 s | 1 | 261 / 366 | 3.99, 57 | 260 / 327 | 4.49, 89 |
| | 2 | 257 / 332 | 3.83, 66 | 259 / 293 | 4.64, 93 |
| | 3 | 260 / 320 | 3.74, 54 | 262 / 297 | 4.62, 92 |
| `harder/busy`, 36 s | 1 | 846 / 8,796, 1 late \* | 9.9, 514 | 1,146 / 2,681 | 11.0, 652 |
| | 2 | 437 / 1,468 | 9.9, 489 | 1,071 / 2,566 \* | 9.8, 1,003 |
| | 3 | 408 / 7,437, 2 late | 9.7, 399 | 1,290 / 3,281, 3 late | 10.2, 746 |

In `steady` a witness sends 9.6 KiB a statement in 9.6 MiB. In `harder/busy` the machine is 85 to 89% busy, and the leader holds rounds near 1.25 s by telling submitters to wait. That is the design at work, on a sixtieth of a core for each witness.

Once each, with no late tick and no violation:

| scenario | wait | and |
| --- | --- | --- |
| `harder/million` | 266 / 573 / 789 | 276 MiB a witness, and 901 a replica. The batch took 14.5 s |
| `ten-hertz` | 253 / 373 / 577 | |
| `lying-authority` | 243 / 266 / 266 | |
| `outage` | 236 / 321 / 321 | |
| `bursts`, its first 80 s | 263 / 2,484 / 2,484 | The batch of 1 MB took 9.3 s, and the emulator ran up to 689 ms late |

A batch's window lets a queue of up to 600 ms build up at the narrowest place. On real machines that is one witness's link. Here it is the emulator, which every round must pass too. A window that shrinks when rounds are slow might help, and is not built.

[The closing check](the-closing-check.md) has the other scenarios with processes, and [Real machines, again](real-machines-again.md) those on 54 machines.

## The choice

The stream stays, against both the old path and [the rival](the-rival.md). Each of those is cheaper on one crowded machine, and each breaks promise 5: the old one under 350 liars or 500 changes a second, and the rival when the paths turn bad.
