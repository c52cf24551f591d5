# The third results

*Overtaken: these figures are of an earlier tree. [The eighth results](the-eighth-results.md) have the present ones.*

The state of the main job at `e0e7960`; [later ones](where-the-time-goes.md) followed. [The second results](the-second-results.md),
[the first](the-first-results.md) and [the baseline](baseline.md) show where we came from.

The lab ran on 32 virtual cores with the real root zone and `cities.csv`. Every full run of that code is here, and none was repeated for a better
result. The machine ran nothing else, but its host did: in brackets is the share of the processors' time that it took away. The last run of each scenario from
`quarter` to `lying-authority`, but for `ten-hertz`, had [the independent recorder](independent-review.md) attached.

## Waits

As p50 / p99 / worst, in ms. **No run had a late tick, a violation or a crash.**

| scenario | floor | first | second | third |
| --- | --- | --- | --- | --- |
| `steady` | 177 | 286 / 616 / 716 (9%) | 260 / 352 / 403 (2%) | 266 / 469 / 574 (6%) |
| `five-relays` | 171 | 262 / 306 / 335 (0%) | 258 / 328 / 328 (1%) | 266 / 431 / 452 (5%) |
| `quarter` | 263 | 355 / 651 / 772 (3%) | 350 / 627 / 812 (1%) | 392 / 713 / 730 (7%) |
| `liars` | 272 | 367 / 669 / 672 (3%) | 368 / 677 / 697 (2%) | 389 / 678 / 697 (5%) |
| `failover` | 231 | 327 / 851 / 973 (1%) | 327 / 846 / 981 (2%) | 329 / 856 / 986 (4%) |
| `bursts` | 171 | 295 / 449 / 470 (4%) | 282 / 420 / 469 (2%) | 270 / 389 / 396 (0%) |
| `ten-hertz` | 171 | 271 / 418 / 642 (10%) | 271 / 381 / 641 (4%) | 277 / 414 / 644 (12%) |
| `amnesia` | 237 | 315 / 503 / 543 (2%) | 330 / 887 / 995 (11%) | 308 / 476 / 542 (2%) |
| `outage` | 154 | 255 / 369 / 369 (1%) |  |  |
| `lying-authority` | 161 | 255 / 414 / 414 (2%) |  |  |
| `smoke` | 160 | 299 / 673 / 673 (0%) |  |  |

The worst run counts:

| scenario | aim | |
| --- | --- | --- |
| `steady` | p50 ≤ 283, p99 ≤ 354 | **p50 missed by 3** in one run, and **p99 by 262 and 115** |
| `five-relays` | p50 ≤ 274, p99 ≤ 342 | p50 met. **p99 missed by 89** in one run |
| `quarter` | p50 ≤ 421, worst ≤ 1,000 | met |
| `liars` | p99 ≤ 1,200 | met |
| `failover` | worst ≤ 2,000 | met |
| `bursts` | p99 ≤ 513 | met, with [previews](previews.md) |
| | batches ≤ 10 s | met: 140 kB in 3.3 s, 410 kB in 5.3 s, and the 956 kB that change 1,400 of the 1,438 delegations in 8.3 s, each time |
| `ten-hertz` | p99 ≤ 513 | met |
| `amnesia` | p99 ≤ 711 | **missed by 176** in one run |

| a statement in `steady` | aim | the three runs |
| --- | --- | --- |
| a witness's CPU | 4 ms | **4.2**, 3.5, 3.9 |
| what it sends | 16 KiB | 6.2 |
| its memory | 12 MiB | 9.8 to 9.9 |
| the leader's CPU | 60 ms | **81, 63, 78** |
| what it sends | 1 MiB | 0.77, 0.40, 0.61 |

These were measured on earlier code, and not again: a client [verifies in 1.3 ms](what-a-certificate-costs-to-check.md); [memory and start-up are
flat](a-ledger-that-opens-in-constant-time.md#the-same-for-whole-processes) over 100,000 statements, but for 2 MiB on a replica; a statement's cost
[follows its changes and not the zone](the-first-results.md#what-is-missed-and-why); and [the rivals](rival-trees.md). Growth has [its own page](how-the-first-tree-grew.md).

## Against the baseline

In turn, `steady` for 30 s, three times each, on another machine, of which the host took under 1%. Each commit brought its own lab; the
baseline's switch was 3 ms late at p99, and the present one 0.4.

| | p50 | worst | witness, ms | leader, ms | leader, KiB | leader, MiB of memory |
| --- | --- | --- | --- | --- | --- | --- |
| `947d9cb` | 337, 314, 309 | 516, 457, 430 | 8.1, 7.5, 7.4 | 857, 711, 717 | 3,014, 2,407, 2,459 | 250 to 378 |
| now | 258, 262, 257 | 305, 292, 285 | 3.7, 3.6, 3.6 | 57, 53, 52 | 425, 443, 427 | 28 to 30 |

## An ordinary statement

Of about 260 ms, with a floor of 177:

| | ms |
| --- | --- |
| Raft commits the statement | 15 |
| the floor | 177 |
| jitter on four hops, the detour through a relay, and 2,000 witnesses queueing for 30 cores and one disk | about 45 |
| Raft commits the certificate while three witnesses store it | 18 |
| the client fetches and verifies | about 5 |

## What is missed, and why

**Every missed wait was in a run from which the host took 5% or more.** Here is `steady` in that order, with the short runs above and one of 100 s from
shortly before this commit:

| taken by the host | length, s | p50 / p99 | the leader, ms | the leader, KiB | the switch's lateness at p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0% | 30, three times | 257 to 262 / 285 to 305 | 52 to 57 | 425 to 443 | 0.4 |
| 0% | 100 | 256 / 311 | 55 | 411 | 0.5 |
| 2% | 300 | 260 / 352 | 63 | 413 | 1.7 |
| 6% | 300 | 266 / 469 | 78 | 629 | 4.0 |
| 9% | 300 | 286 / 616 | 81 | 792 | 7.8 |

The share is a mean over the whole run, and the machine is idle for most of each second. We think that much more is taken in the tenth of a second when
2,000 witnesses all want a core. The leader's bytes show that it then goes around its relays, which is also work for it. We did not trace these runs. (When we did, it was [mostly the disk's throttle](the-queue-before-an-idle-disk.md).) **We have no
full run of `steady` on a quiet host,** so that it would meet its aims there is an inference from shorter ones. The leader's CPU has a tenth to spare at best.

Promise 5 still breaks outside the public scenarios: with [every replica slowed to the limit](replicas-on-long-and-lossy-paths.md#what-is-still-late),
and in [three cases of thin links or sudden slowness](loss-is-not-slowness.md#what-is-still-late).

## On the way

Full runs of `bursts` between `c01b0e9` and this commit. All but the first ran beside other jobs.

| what had changed | p50 / p99 / worst | the large batch, s |
| --- | --- | --- |
| nothing | 330 / 1,021 / 1,123 | 11.0 |
| [scouts that are asked twice](loss-is-not-slowness.md#twins-that-were-one-message), and a lighter round for the batch | 333 / 7,012 / 7,529, with **11 late ticks** | 17.5 |
| [furthest first](spreading-a-batch.md#furthest-first) | 334 / 651 / 754 | 8.3 |
| [previews](previews.md) | 280 / 389 / 416 | 8.3 |

In the second, the one disk that all nodes share all but stood still for 13 s, with 1,000 to 1,800 processes waiting for it, and the ticks were on time again as soon as
it moved. We do not know what stopped it. A shortened run of the unchanged code had 8 late ticks: the kernel took most of the machine for several seconds,
and false loss then kept the leader sending stars.
