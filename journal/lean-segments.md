# Lean segments

## The problem

[The sixth results](the-sixth-results.md) had two misses with one cause. `harder/busy` with 2,000 processes on one machine had 3 to 24 late ticks of 30, and in its profile packets were 46% of the
machine, where applying the changes was 10%. And when all paths turned bad on a busy zone, the first statement took 3.1 s.

Every segment was named by the leader's clock, so every segment had to carry parity for a bad day. A large one had half as many symbols again as it needed. That was too much for an ordinary day, on which 2% are
lost, and too little for the worst, on which 46% are. The wrong rule was to name by the clock what no parity can make sure.

## What we did

**A large segment has a tenth to spare, and is named once a sample has it.** The design rejected acknowledgements, since they come too late on bad paths. They do, and that is their use: the changes are then late, and the
tick is not. A secret sample of 64 costs the leader 128 packets a segment, and a quarter of liars can neither confirm one nor hold it back. A quiet zone keeps its one segment with full parity, and its sum.

**Blocks are compressed.** We guessed at 4 times, as for a zone's text. But changes are mostly signatures.

| | the lab's changes | `migration`'s batch | time to pack |
| --- | --: | --: | --: |
| **s2** | 1.39 to 1.41 | 1.66 | 1 |
| zstd | 1.48 to 1.50 | 1.83 | 9 |

The leader packs on its one thread, so we took s2. Both changes need version 6 of the protocol, and were the first real use of [upgrades](upgrades-without-a-halt.md).

| `harder/busy`, simulated | a witness of 512: ms | KiB sent | 200 witnesses on two cores: p50 / worst, ms |
| --- | --: | --: | --- |
| before | 12.5 | 235 | 1,755 / 3,185, and 4 late |
| lean | 9.2 | 137 | 451 / 579 |
| lean and packed | 7.9 | 100 | 349 / 441 |

**One allowance replaces three remedies.** The leader had halved its segments after a slow round, split them when asks were lost, and held its early cuts until a round ended. Now it scales what it really sent
by 2 − (the round's time ÷ 1.25 s). So an overload settles at rounds of 1.25 s.

## What failed

| tried | what happened |
| --- | --- |
| naming an unconfirmed segment after 3 s all the same | ticks of 3.1 to 3.9 s on the worst paths. There is now no such fall-back |
| halving the rate for each segment that is overdue | 500 who swallow symbols throttled a healthy stream |
| doubling the rate after each quick round | it swung, with ticks of 4 to 5 s |
| a square law, and growth capped at 1.25 | no better than the linear law: all had worst ticks of 2.2 to 2.7 s |
| a sure segment behind a lean one | it cannot be named first, so it trapped the newest changes |
| sending runs of symbols with one system call; fewer cuts | about 5% and 3% of the machine, by the profile. Not built |

The fifth is why the shortest new changes are left out of lean segments, and ride in the proposal. **The lab's marker for a tick is such a change,** so a tick's wait does not show how long the rest take. `change_ms` does.

## An old fault that showed on the way

After 30 s on the worst paths, acknowledged changes waited for more than 16 statements. It was so before these changes too, but no scenario was that long. The authority stopped taking changes when it fell behind, and then took a whole
backlog again, from all who had been told to wait. Now, for 16 statements after it has fallen behind, the backlog holds only what the last four statements carried.

## What it costs

| simulated | before | now |
| --- | --- | --- |
| 2,000 changes a second, and a quarter swallow symbols: a change's p50 / p99 | 1.3 / 1.9 s | 2.6 / 3.2 s |
| 300 a second, a quarter swallow, and a fifth are slow | 2.0 / 3.1 s | about 150 a second pass, in 3.5 s; the rest wait |
| 300 a second, the nearest 500 die, and all paths turn bad: the worst tick | about 3.1 s | 2.7 s |

So liars can now slow changes more than they could, and ticks less. We think that the right way round: promise 5 is of ticks.

## On one machine

`harder/busy` with 2,000 processes on 32 cores, each pair of commits alternately.

| commit | late ticks in each run | p50, ms | worst, ms |
| --- | --- | --- | --- |
| `8b69e1c`, before; 30 s | 14, 4, 6 | | |
| `ef1ddc7`, lean and packed; 30 s | 4, 0, 0 | 1,305 to 1,472 | 3,814, 2,670, 2,602 |
| `015808f`, with the allowance; 36 s | 0, 0, and see below | 1,016, 1,005 | 1,891, 2,266 |

In the third run of `015808f` every wait was about 20 s. The run took 17 s longer than the others by the wall clock, so we think that the whole machine was paused, but we cannot prove it.

The machine is still 90% busy, and the allowance holds the stream below 300 a second: a change takes 4.0 to 4.6 s at the median. Two simulated overloads, of 270 and 360 witnesses on two cores, had worst ticks of 3,136 and 2,418 ms.
[The seventh results](the-seventh-results.md) have the last figures, and [the rival](the-rival.md) fits that machine better.
