# Where the time goes

*Overtaken: these figures are of an earlier tree. [The eighth results](the-eighth-results.md) have the present ones.*

The state of the main job at `803327e`. [The fifth results](the-fifth-results.md), [the fourth](the-fourth-results.md), [the third](the-third-results.md), [the second](the-second-results.md),
[the first](the-first-results.md) and [the baseline](baseline.md) show where we came from.

The lab ran on 32 virtual cores with the real root zone and `cities.csv`. **This code has no set of three runs.** Its host took 20 to 50% of the processors for much of the day, and the quiet hour went into
[the independent check](independent-review.md#the-seventh-review), twice. Every full run is here, but for one of `steady` that we broke off to mend what that check had found.

## Waits

As p50 / p99 / worst in ms, with the share that the host took. `1df149b` differs only in what is done with large proposals. **None of these had a late tick, a violation or a crash.**

| scenario | `1df149b` | `803327e` | aim | the worse run |
| --- | --- | --- | --- | --- |
| `steady` |  | 274 / 359 / 382 (0%) | p50 ≤ 283, p99 ≤ 354 | **missed: p99 by 5** |
| `five-relays` |  | 265 / 340 / 340 (0%) | p50 ≤ 274, p99 ≤ 342 | met |
| `quarter` | 363 / 705 / 762 (0%) | 366 / 661 / 708 (0%) | p50 ≤ 421, worst ≤ 1,000 | met |
| `liars` | 376 / 718 / 768 (0%) | 402 / 734 / 830 (7%) | p99 ≤ 1,200 | met |
| `failover` | 333 / 896 / 979 (0%) | 330 / 898 / 1,002 (3%) | worst ≤ 2,000 | met |
| `bursts` | 594 / 1,897 / 1,993 (16%) | 292 / 438 / 443 (0%) | p99 ≤ 513 | **missed: p99 by 1,384** |
| `ten-hertz` |  |  | p99 ≤ 513 | not played |
| `amnesia` | 325 / 925 / 1,081 (3%) | 314 / 527 / 619 (0%) | p99 ≤ 711 | **missed: p99 by 214** |
| `outage` | 262 / 347 / 347 (0%) | 282 / 357 / 357 (0%) |  |  |
| `lying-authority` | 327 / 460 / 460 (0%) | 288 / 422 / 422 (0%) |  |  |

In `steady` a witness took 3.9 ms of CPU a statement (the aim is 4), sent 6.2 KiB (16) and had 9.9 MiB (12). The leader took 65 ms (60) and sent 415 KiB (1,024).
The slowest batch of `bursts` took 20.5 and 9.3 s, and the aim is 10. Outside the public scenarios, [`thin-and-busy`](a-busy-zone-on-a-thin-link.md#with-real-processes) had a late tick at `1df149b`.

## What is missed, and why

Where every node has a processor and a disk of its own, as in the simulator, `steady` takes 242 ms, and [took 249](the-last-thirty-milliseconds.md):

| | ms |
| --- | --- |
| Raft commits the statement | 13 |
| the floor | 177 |
| jitter on four hops, the detour through a relay, its link, and the work | 32 |
| Raft commits the certificate while three witnesses store it | 16 |
| the client fetches and verifies | 3 |

All the rest is the lab's one machine, and most of that is its one disk. A round needs 1,400 syncs within 100 ms, and [the disk does 14 a millisecond in a good hour, and under 10 in a bad one](the-queue-before-an-idle-disk.md#the-ceiling).
In a bad hour a witness also needs a quarter more CPU, and the leader as much, even when nothing is counted as stolen. `amnesia` misses its aim around its 17th second, while wiped witnesses catch up. We have not traced those ticks.

## Not measured on this code

A client [verifies in 1.3 ms](what-a-certificate-costs-to-check.md); [memory and start-up are flat](a-ledger-that-opens-in-constant-time.md#the-same-for-whole-processes) over
100,000 statements, but for 2 MiB on a replica; and a statement's cost [follows its changes and not the zone](the-first-results.md#what-is-missed-and-why). Those, [the rivals](rival-trees.md),
[growth](how-the-first-tree-grew.md) and [the comparison with the baseline](the-third-results.md#against-the-baseline) are of earlier code. No real power cut has been tried since the syncs became asynchronous.

Promise 5 also still breaks outside the public scenarios: with [every replica slowed to the limit](replicas-on-long-and-lossy-paths.md#what-is-still-late),
with [far replicas on a thin link or sudden slowness](loss-is-not-slowness.md#what-is-still-late), and [on a starved machine](the-fifth-results.md#on-a-starved-machine).

## What to try next

1. Three full runs of each scenario on a machine that shares its processors and its disk with nobody.
2. Let a witness whose syncs are slow [make them in two requests](the-queue-before-an-idle-disk.md#the-ceiling).
3. [Choose a relay for each member](the-last-thirty-milliseconds.md#left), for 10 ms on an ordinary day and 30 with a quarter dead.
4. Make a busy zone cheaper for a witness. A change that rides in a proposal costs about four times what it does in a batch.
5. Appoint a stand-in during a preview, for the tick after relays have died.
