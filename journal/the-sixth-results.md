# The sixth results

*Overtaken: [the eighth results](the-eighth-results.md) have the present figures.*

The new tree and stream, beside those that they replaced. "New" is `272f203` unless it says otherwise. Waits are p50 / p99 / worst, in ms.

## What is missed

| aim | measured |
| --- | --- |
| `harder/busy`, 2,000 processes on one machine: no late tick, changes within 2,500 ms | **3 to 24 of 30 ticks late, and changes wait over 12 s.** The old path had 1 late tick in each run |
| the simulator's medians within 10% of real machines' | 12% in `quarter`, and 15% in `registry`. The other three are within 3% |
| `steady` with processes: the leader at most 60 ms, a witness 4 ms | **144 to 170 ms**, and 4.5 to 4.8. The old path took 53 to 69, and 3.7 to 4.1 |
| `liars`, simulated: worst at most 1,000 | 1,116, in the one round in which 500 first sign wrongly |
| `harder/registry`, simulated: changes within 2,000 at p99 | 2,119. The run has a fail-over; without one it is 1,658 |
| `five-relays`, simulated: p99 at most 1.5 times the floor | 1.52 |
| about 3,000 lines and 40 constants | 4,520 lines against 4,900, and about 65 constants against 117. The tree and the stream have 2,850 of them, and the directory, the pacer and fetching the rest |

One more cost: on a quiet zone a change takes about 370 ms longer at p99 (1,612 against 1,249), because it is sent 400 ms ahead of its tick.

## The simulator, at 2,000 witnesses

One run each. The old path is `fa263eb`. The new has no late tick and no violation in any row.

| scenario | floor | old | new | the aim |
| --- | --: | --- | --- | --- |
| `steady` | 177 | 243 / 255 / 257 | 243 / 253 / 257 | p99 1.43 × floor: met |
| `five-relays` | 171 | 245 / 255 / 257 | 245 / 260 / 265 | 1.52 ×: missed |
| `quarter` | 263 | 344 / 492 / 719 | 331 / 636 / 648 | worst 2.5 ×: met. It was 949 at `2a6b658`, so one tick's luck decides it |
| `liars` | 272 | 339 / 712 / 822 | 302 / 525 / 1,116 | missed. It was 856 and 935 at earlier commits |
| `failover` | 231 | 316 / 906 / 956 | 308 / 860 / 948 | met |
| `bursts` | 171 | 254 / 345 / 353, batch 6.3 s | 243 / 310 / 324, batch 2.3 s | met |
| `ten-hertz` | 171 | 258 / 394 / 569 | 250 / 465 / 707 | |
| `harder/busy` | 174 | 286 / 3,258, 1 late | 255 / 327 / 327, changes 1,654 | |
| `harder/registry` | 174 | median 5,257 in 30 s | 267 / 1,284 / 1,284, changes 2,119 | p50 1.53 ×: met |
| `harder/migration` | 171 | 252 / 351, batch 32 s | 243 / 322 / 322, batch 11.2 s | met. The old figure leaves out the copy between replicas |
| `harder/schemers` | 272 | [halts](an-adversary-that-is-not-a-list-of-tricks.md) | 239 / 429 / 729 | met |
| `harder/million` (60 witnesses) | 182 | | 268 / 331 / 752, batch 12.3 s | |
| `amnesia`; `outage`; `lying-authority` | | | worst 446; 249; 241 | |
| the 18 in `rough/` | | worst 2,271 | worst 2,172 | met |
| `steady` at 10,000, for 20 s | 174 | | 256 / 279 / 279 | met |
| `load/overload`: three times the capacity | 174 | | 264 / 279 / 279 | met |

| changes a second, for 20 s | 5 | 50 | 200 | 500 | 1,000 |
| --- | --: | --: | --: | --: | --: |
| a tick's p99: old | 260 | 328 | 280 | 4,277 | never |
| new | 246 | 250 | 257 | 262 | 273 |
| a change's p99: old | 1,249 | 1,255 | 4,887 | never | never |
| new | 1,612 | 1,631 | 1,646 | 1,651 | 1,658 |

| campaign | runs | result |
| --- | --- | --- |
| new strategies of 500 schemers, 30 s each | 500 | worst 837 ms |
| the same, with the honest at 300 ms and 10% | 100 | worst 2,223 ms |
| the search, eight times for half an hour, at `2a6b658` | 1,096 | worst 1,158 ms, kept as `attacks/spoil-and-pester` |
| storms from new seeds, two thirds with gangs and two thirds busy | 102,500 | none failed |
| an authority that thinks | 20,000 | none failed |
| the thirteen seeds that failed on the old path | 13 | all pass, though a seed hits other things when the timing changes |

Earlier sweeps of 12,500, 60,000 and 106,000 seeds had [five failures](what-the-seeds-found.md), which were mended before these.

Three things failed on the way, each only at size.

- **At 10,000 every tick was late.** Asking everyone takes that leader a second, so it never saw its relays work, and every witness looked up 140
  addresses at once. The first step is now bounded, the gaps grow with the roster, and lookups are paced.
- **A hundred restarts on one core made ticks late,** for each met its whole group at once. A witness that restarts now does so when it is first dealt a symbol.
- **An overload fed itself.** After a slow round the stream turned to short segments with more parity, which is the cure for loss. With 400 witnesses on four
  simulated cores, 21 of 30 ticks were late. Parity now follows measured loss, and none is.

## One machine, 2,000 processes

Old (`64e21c0`) and new alternately, on 32 cores with nothing else running, and at most 3% stolen.

| | run | old | witness, leader ms | new | witness, leader ms |
| --- | --- | --- | --- | --- | --- |
| `steady`, 40 s, new at `dc017bb` | 1 | 265 / 366 | 4.04, 59 | 255 / 302 | 4.56, 145 |
| | 2 | 256 / 313 | 3.68, 53 | 264 / 308 | 4.83, 170 |
| | 3 | 267 / 378 | 4.07, 69 | 253 / 292 | 4.54, 144 |
| `harder/busy`, 30 s | 1 | 828 / 10,053, 1 late | 10.1, 504 | 4,630 / 13,552, 24 late | 15.3, 1,890 |
| | 2 | 419 / 3,466, 1 late | 9.7, 471 | 2,506 / 4,573, 11 late | 12.0, 1,065 |
| | 3 | 410 / 3,423, 1 late | 10.0, 476 | 2,102 / 3,817, 3 late | 11.1, 842 |

In `steady` a witness sends 10.6 KiB a statement in 9.7 MiB, and full certificates have at least 1,866 signers within 1,283 ms at p99.
The leader's time has no one cause. In a profile, a third is sending and receiving packets, a quarter is Go's scheduler, and pairings are 2%. It asks about 600
witnesses a round directly, and it no longer gathers packets between rounds.

**`harder/busy` does not fit this machine.** Every witness must receive every change, and the stream spends 190 packets a second on that where the old path spent about 90. With the emulator's
copies that is more than 32 cores, and the kernel begins to drop packets. The old path is cheaper here partly because it does not keep up either: its changes waited 9 to 21 s at the median.
The leader does shrink its segments, but not enough. Rounding them down to whole blocks took two simulated overloads from 4 and 15 late ticks to 1 and 3. That is no cure, and is not in.

Two earlier sets: `steady` at `20d67d6`, with the new tree alone, took 260 to 263 at the median against 253 to 255. `harder/busy` at `d150f0c` had 21, 20 and 13 late
ticks, against 0, 0 and 2 for `fa263eb`. [The closing check](the-closing-check.md) has the other scenarios with processes.

**`harder/schemers`** took 248 / 524 / 536 with no late tick. At the end a witness had 14 MiB and the leader 51. Two runs of earlier commits, while the machine was 85 to 92% busy and had other work, had 16 and 30 late ticks.

**An upgrade** of all 2,000, with some rolled back, took 334 / 970 / 970 with no late tick. An earlier run had 55 late ticks, while other work kept the machine 98% busy.

**`harder/million`** first failed, with 26 late ticks and a worst of 16.3 s. The emulator had one thread for sixty nodes, and ran up to 1.5 s late during the batch. With one for every eight nodes, and the
scenario unchanged, it took 275 / 554 / 776 with no late tick, in 287 MiB a witness. So a network that is much slower than promised during a batch still makes ticks late. [A million names](a-million-names.md) has the earlier runs.

## Separate machines

Three replicas and a client with eight cores each, and 50 machines of four cores for the witnesses, in six regions 20 to 280 ms from the replicas, with 1% loss.
They were virtual machines in one place. Their traffic went through tunnels that share their cores, and their processors may differ by a factor of two. The hosts
[caused the faults themselves](../lab/hosts/README.md), so the nearest witnesses stood for the relays. `quarter` lacks its cut, and `registry` its fail-over. The simulator had the same regions and sizes.

| scenario | witnesses | machines | simulator | medians differ by | the first set: machines, simulator |
| --- | --: | --- | --- | --: | --- |
| `steady` | 2,000 | 286 / 304 / 304 | 279 / 280 / 280 | 3% | 348, 307 |
| `quarter` | 2,000 | 327 / 588 / 633 | 291 / 568 / 640 | **12%** | 401, 338 |
| `schemers` | 2,000 | 286 / 487 / 536 | 278 / 363 / 363 | 3% | 343, 306 |
| `registry` | 1,000 | 338 / 379 / 379, changes 1,740 | 295 / 305 / 305, changes 1,689 | **15%** | 396, 323 |
| `migration` | 500 | 282 / 880 / 880, batch 8.8 s | 278 / 289 / 289, batch 6.3 s | 1% | 339, 304 |

No tick was late, and no promise was broken. The simulator is too hopeful where the leader is busy: in `registry` the real one took 751 ms a statement, and the simulated one 316.

**Power cuts,** with 500 witnesses and three batches of 6,000 delegations: a quarter of the witnesses, then the first replica, then all the replicas with over half of the witnesses.
Nothing was lost, the worst covered tick took 702 ms, and publishing resumed 1.3 s after the last restart. The cuts came about 6 s after each batch was submitted, as it was being published. In the first
set they came 15 s after, while the batches were slower, and nothing was lost either.

The first set was of `558b30a`, with 20 ms of jitter, and every median was 12 to 23% over the simulator's. These tunnels keep packets in order, so under load their jitter acts as delay. The second set has
none on the paths of a round, on either side. Two runs of the first set showed 28 violations, all that we looked at naming one host's witnesses at one late statement: our script had packed that host's records before the client ended.
A set between the two never started, because processes of the first still held the ports.

## The choice

The new path stays. It carries five times the changes, its worst case can be added up, and no strategy has made it late. The old one is cheaper on a quiet zone and on one crowded
machine, and 350 liars halt it. The rival that the plan names, with the changes in the proposal, has not been built. It might suit that one machine better. [One ladder](one-ladder.md#the-loser) says how to run it.
