# One path for all changes

*Overtaken in part: a busy zone's segments are now [lean](lean-segments.md), and no longer named by the clock. That replaced the three remedies for slow rounds below.*

## The problem

Changes travelled in four ways: in the proposal, in a preview, through a stand-in, and as a batch. The first three put all of a
statement's changes through a relay, 45 times over. At 1,000 changes a second, 27 of 30 simulated ticks were late with no fault at all.
Commit 64e21c0 is the old path, and fa263eb is the old path in the present simulator.

The plan was to stripe erasure-coded chunks over all the members of a group, as Turbine and RaptorCast do. That is
[package stream](../internal/protocol/stream/doc.go). [The worst case and the constants](../internal/protocol/README.md#the-changes) have a page of their own.
All figures here are the simulator's unless they say otherwise. They are in milliseconds.

## What it carries

At 2,000 witnesses, with no late tick and no violation. These runs are from before short segments after a slow round were added.

| scenario | wait: median, worst | floor | changes or batch | a witness sends |
| --- | --- | --- | --- | --- |
| `harder/registry` | 268, 817 | 174 | p99 1,792 | 730 KiB |
| `bursts` | 241, 317 | 171 | batch 2,256 | 84 KiB |
| `harder/migration` | 243, 318 | 171 | batch 10,244 | 466 KiB |
| `load/overload`: 6,000 changes a second, three times `maxRate` | 268, 281 | 174 | two thirds are told to wait | 828 KiB |
| `load/busy-at-the-edge` | 1,960, 2,055 | 263 | p99 3,401 | 270 KiB |
| 1,000 changes a second, the leader at 100 Mbit/s | 259, 394 | 174 | some are told to wait | 404 KiB |
| the 18 in `rough/` | worst 2,144 | | | |

After that addition, `steady` (40 s) had a median of 248 and a worst wait of 255 on a floor of 177, and `harder/busy` (12 s) a p99 of 1,644 for changes. `load/busy-at-the-edge` had 1,880 and 2,066,
but its changes now queue: the stream is held to about the rate at which they come, and over 1% were still waiting when the run ended.

With real processes (256 witnesses, on a machine that was busy with other work), a witness in `steady` took 3.98 ms, 10.7 KiB and 8.2 MiB.

## Choices

**Groups of 128, by index.** The leader sends one coded copy to each group, and a witness uploads one whatever the size of its group.
So large groups are free for witnesses, but for a key and an address each. With the tree's 45 groups, 10 MB would take the leader 9 s of 1 Gbit/s;
with 16 it takes 3. Index modulo 16 needs no plan, so a new leader sends at once. The price is that a group spans the world.

**One packet a symbol, each with its own proof.** A signature and six half-hashes take a fifth of the packet. A signed manifest sent once would
save that, but it is one more thing to lose, and nothing could be passed on before it came.

**The statement did not change.** Its `changes` line still names all the bytes. The proposal lists the segments that they begin with, outside the
stamp. A wrong list fails that line, so the stream is only a cache, and no verifier has to know of it.

**Repairs are symbols too.** A witness that holds any k symbols can complete any other's set, so it need not code again. The alternative was to fetch a whole
block by its digest: 40 KB where 3 were missing, in chunks of eight packets, of which half are lost on the worst paths. Fetching by digest remains
as the last resort, in [package fetch](../internal/protocol/fetch/fetch.go).

**Neighbours are fixed and mutual.** With peers drawn at random, all 500 liars could queue at every witness. With 16 fixed ones, each has a budget that no other can drain.

**Nothing is applied ahead.** The design had witnesses apply small changes as they came. It was left out, and the median at 1,000 changes a second is
within its target without it. Batches are still applied before they are named.

**A backlog is not a batch.** The old path bundled one. On a busy zone the changes behind a bundle then become the next bundle. Small changes now always take the first priority.

## Where the design was wrong

- **"About twice the stream" is too little for a quiet zone.** It began as 2k + 3 symbols. On the worst paths a block of two is then short 4.2% of the time, and
  one of 15, 13%. The round has only 2.4% of the able to spare. With 2.5k + 5 those are 0.6% and 0.7%. A witness in `steady` sends about 4 KiB more a statement.
- **Forwarders in a fixed rotation.** Ten liars in a row in each group would get a whole small segment, and no neighbour would have it either. The order is now drawn afresh.
- **1,900 reports.** With 100 dead, one straggler would always have meant the timer. What matters is how many *live* witnesses have not reported.
- **The leader's link is not the limit. Its thread is.** A block for 16 groups is 1,000 packets, and at 20 µs each that is twice as long as the link takes.
  At first every witness that lacked a symbol also asked the leader, which is nearest. With all paths bad and 1,000 changes a second, a segment then took 1.1 s to leave, a commit
  560 ms, and the leader lost its term: 8 of 12 ticks were late. Now the leader is asked third, and answers 3,000 symbols a second at most.
- **A full backlog comes too late as a signal.** At 11,000 changes a second the leader was saturated by the gate and Raft before the backlog had filled, and all 12 ticks were late.
  Each replica now measures the rate at which changes enter the log, and refuses before the leader has any work.
- **"Sent 400 ms ago" by its last symbol.** A new leader's first segment left 49 ms before the tick, was not named, and its changes waited a second more: 1,286 for that tick. It now counts from the cut.
- **A fixed rate for batches** would fill a thin link for seconds. The window follows the median of the witnesses' answers, which a quarter cannot move.

## Acknowledged changes that waited for 16 statements

Eleven seeds of 17,926 failed so. The wrong rule was that the room for old changes did not depend on how many there were: a proposal took 6 KB of them, and a backlog became a batch only
above 96 KB. That is 16 statements' worth. Now the oldest get at least three quarters of every segment, and the backlog is bounded by what one statement can take.
All eleven pass, and so do 7006173 and 433290221589.

## Take it out

Each mechanism was switched off alone. `fail-over` is 6 s of `harder/registry` with the leader killed, `edge` is `load/busy-at-the-edge`.
All but the last two rows were measured with 2k + 3 symbols, before the leader became the last resort.

| mechanism | scenario, witnesses | with | without | |
| --- | --- | --- | --- | --- |
| parity (without: k + 1) | edge, 512 | worst 2,221 | 7 of 12 late | kept |
| repairs | edge, 512 | worst 2,221 | 7 of 12 late | kept |
| asking a second neighbour at once | edge, 512 | worst 2,221 | 2,206 | **removed** |
| asking the leader at once | edge, 512 | worst 2,221 | 2,063, and a fifth of the leader's bytes | **removed** |
| changes that ride in the proposal | `ten-hertz`, 500 | median 241 | 541 | kept |
| early cuts | fail-over, 2,000 | worst 820; changes' median 1,260 | 1,270; 1,985 | kept |
| early cuts wait for the round | fail-over, 2,000 | median 263 | 272 | kept |
| `slice` | fail-over, 2,000 | median 263, worst 820 | 269, 934 | kept |
| segments sized to the leader's link | 1,000 a second, leader at 100 Mbit/s, 2,000 | worst 394 | 2,679 | kept |
| dealing only to the live | edge, 512 | worst 2,221 | 8 of 12 late | kept |
| a batch's window | 1 MB on links of 5 Mbit/s, 256 | worst 382 | 1,618 | kept |
| `batchRate` | 10 MB, 60 | worst 273 | 324 | kept |
| naming a batch by its reports (without: always the timer) | 1 MB, 512 | batch 2,246 | 4,238 | kept |
| `maxRate` | `load/overload`, 128 | worst 275 | 4 of 12 late | kept |
| room for short changes | `load/overload`, 128 | worst 275 | 9 of 12 late | kept |
| smaller segments after a slow round | 1,000 a second on links of 5 Mbit/s, 512 | worst 2,952 | 3 of 12 late | kept |
| short segments after a slow round | 300 a second, the worst paths, a quarter swallow symbols, 512 | 1 of 14 late | 12 late | kept |

Gone with the old path, and not missed by any of these runs: lulls, a head start for a batch before it is acknowledged, and a batch's chosen suppliers.

## What is still missed

- When every able witness goes to 300 ms and 10% at once, on a busy zone, the first statement is late: 3,092 at 1,000 changes a second with a quarter dead, and 3,072 at 300
  with a quarter swallowing symbols (512 witnesses). Blocks of 23 symbols throughout would cure it, for 70% more packets on every busy day.
- Liars who could choose their seats could own four groups. On the worst paths the honest members there would be about 0.8 s too late. That is worked out, and not simulated.
- With real processes at 300 changes a second, a witness took 18.7 ms of CPU and sent 234 KiB a statement (128 witnesses, on a machine that was busy with other work). In its profile, applying the
  changes is a quarter, and the packets most of the rest. 2,000 such witnesses want more than 32 cores. The old path sent multi-packet messages from one relay, which are cheaper to receive.
