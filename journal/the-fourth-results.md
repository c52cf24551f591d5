# The fourth results

*Overtaken: these figures are of an earlier tree. [The eighth results](the-eighth-results.md) have the present ones.*

The state of the main job at `934cc4c`; [later ones](where-the-time-goes.md) followed. [The third results](the-third-results.md), [the second](the-second-results.md),
[the first](the-first-results.md) and [the baseline](baseline.md) show where we came from.

**This code has no set of three runs.** While it was being measured, the host of our virtual machine went from taking 3 to 5% of the processors to taking 15 to 47%,
and did not go back. The last full set is in the third results. Every full run of this code is here, and none was repeated for a better result.

## While the host took 3 to 5%

`steady`, before and after [the sync was changed](the-queue-before-an-idle-disk.md) and [the leader's wakings were cut](a-clock-that-go-does-not-know-of.md).
Waits are p50 / p99 / worst in ms, and the aims are 283 and 354. CPU is in ms a statement, and the aims are 60 and 4.

| code | length, s | stolen | wait | ticks over 354 ms | the leader | a witness |
| --- | --- | --- | --- | --- | --- | --- |
| `e0e7960`, printing its rounds | 150 | 5% | 271 / 489 / 531 | 29 | 79 | 4.0 |
| `abb7588`, printing its rounds | 100 | 3% | 264 / 331 / 337 | 0 | 57 | 3.5 |
| `abb7588`, with a trial of scheduling | 125 | 3% | 264 / 325 / 327 | 0 | 58 | 3.5 |
| `64c29b2` | 300 | 4% | 262 / **376** / 494 | 6 | 53 | 3.4 |

The last is the only full run, and **it missed p99 by 22 ms**. It met the other aims, with 6.2 KiB and 9.9 MiB a witness, and 456 KiB for the leader. It lacks only the last
commit, which acts on batches, and `steady` has none. Three runs of a minute on the way, with 4 to 5% stolen, had worst ticks of 370, 381 and 415 ms, and leaders of 61 to 64.

Of an ordinary statement's 260 ms, with a floor of 177:

| | ms |
| --- | --- |
| Raft commits the statement | 15 |
| the floor | 177 |
| jitter on four hops, the detour through a relay, and 2,000 witnesses queueing for 30 cores and one disk | about 45 |
| Raft commits the certificate while three witnesses store it | 18 |
| the client fetches and verifies | about 5 |

A slow one has lost its time in that queue, in one of two ways. In seven of the ten slowest of a traced run, the median witness waited 20 to 55 ms for its sync: the kernel ends all syncs on
one core, which a round nearly fills. In the others, a tenth of the witnesses got the proposal 28 to 54 ms late.

## On a starved machine

The other full runs, in the order in which they were made. **Most of them failed.**

| scenario | code | stolen | wait | late ticks | |
| --- | --- | --- | --- | --- | --- |
| `bursts` | `64c29b2` | 5% | 288 / 2,867 / 3,019 | 1 | batches of 4, 14 and 7 s. This led to [the last commit](spreading-a-batch.md#a-late-piece-gives-up-a-lull) |
| `ten-hertz` | `64c29b2` | 15% | 300 / 940 / 1,347 | 0 | |
| `bursts` | `934cc4c` | 16% | 497 / never / never | 36 | the third batch was not out at the end, so changes were overdue |
| `steady` | `934cc4c` | 35% | 530 / 1,376 / 1,755 | 0 | the leader took 168 ms, and a witness 6.1 |
| seven more | `934cc4c` | 29 to 40% | medians of 504 and up | 0 to 86 | [the fifth review](independent-review.md#the-fifth-review): six failed, and `bursts` collapsed |
| `bursts` | `934cc4c` | 15% | 538 / 5,168 / 5,411 | 2 | batches of 6, 17 and 14 s |
| `amnesia` | `934cc4c` | 24% | 410 / 9,215 / 9,678 | 52 | late from 59 s to 112 s, which began soon after 300 disks were rolled back |
| `quarter` | `934cc4c` | 16% | 474 / 2,481 / 2,609 | 0 | |
| `five-relays` | `934cc4c` | 19% | 330 / 1,091 / 1,324 | 0 | |
| `ten-hertz` | `934cc4c` | 47% | 1,752 / 3,040 / 3,159 | 11 | |

The last five were begun when the host seemed to be calming down, and it did not. Two more were broken off because of the run before. No run gave a false certificate,
lookup or signature. `amnesia` stayed late for almost a minute, with ticks of under 400 ms before and after, and we did not find out why. **A fault in the new code is not ruled out there.**

Is that the machine, or the new code? We played the old code and the new side by side, so that each had the same host in each second. They had 200 witnesses each, and two
scenarios ran at a time. Even so the host took 37 to 42%, and a witness needed twice its usual CPU. Neither had a late tick or a violation.

| | `e0e7960` | `934cc4c` | the leader's CPU, old and new |
| --- | --- | --- | --- |
| `amnesia` | 481 / 2,067 / 2,878 | 477 / 2,048 / 2,897 | 116, 107 |
| `bursts` | 571 / 2,601 / 2,869 | 567 / 2,041 / 2,786 | 284, 247 |
| `quarter` | 545 / 1,545 / 1,590 | 537 / 1,557 / 1,589 | 127, 117 |
| `liars` | 530 / 1,715 / 2,277 | 552 / 1,533 / 2,235 | 158, 147 |

So it is the machine, at that size. The large batch took 6.4 s with the old code and 8.1 with the new, which may be the price of the lulls that late witnesses give up.
With 2,000 witnesses we have only [two shortened pairs of `bursts`](spreading-a-batch.md#a-late-piece-gives-up-a-lull), in which the new sync did no worse.

But starvation shows faults of ours too, and they are open. Slow rounds still make the leader go around its relays, which is more work for everyone: it sent 6 MiB a statement
in `amnesia`, and 34 in `bursts`. And in the collapse, nodes that were behind said 404 for a certificate that a client already had.

## Not measured on this code

A client [verifies in 1.3 ms](what-a-certificate-costs-to-check.md); [memory and start-up are flat](a-ledger-that-opens-in-constant-time.md#the-same-for-whole-processes) over
100,000 statements, but for 2 MiB on a replica; and a statement's cost [follows its changes and not the zone](the-first-results.md#what-is-missed-and-why). Those, [the rivals](rival-trees.md),
[growth](how-the-first-tree-grew.md) and [the comparison with the baseline](the-third-results.md#against-the-baseline) are of earlier code.

Promise 5 also still breaks outside the public scenarios: with [every replica slowed to the limit](replicas-on-long-and-lossy-paths.md#what-is-still-late),
and in [three cases of thin links or sudden slowness](loss-is-not-slowness.md#what-is-still-late).

What was behind much of the starved runs turned out to be [a sync that nobody waits for](a-sync-that-nobody-waits-for.md). Two more were made of this code: `amnesia` gave 339 / 519 / 526 with 10% stolen,
and `bursts` 348 / 3,291 / 3,650 with 8%, and three late ticks.
