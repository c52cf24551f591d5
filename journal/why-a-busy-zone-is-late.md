# Why a busy zone is late on one machine

[The eighth results](the-eighth-results.md) left two questions about `harder/busy`: why its tail was longer than at `a1858023`, and what can be taken off a witness's 10 ms.
**The tail was a fault, which is mended. We took nothing off the witness, and the scenario still misses its aims.**

Runs of 2,000 processes had a virtual AMD EPYC of 32 cores to themselves, a different one for each table. Rows are in the order of play. "Mended" is `18237112` with the fix.
Times are in ms, and CPU is for a statement. In the runs that gave a report, no node crashed, and there was no violation but lateness.

## The marker's way

A run's history says when each marker was taken, when its statement was stamped, and when the probe had it. With 128 witnesses on three busy cores, 28 markers of 30 were taken within 75 ms.
The other two took 1,306 and 2,462, which is one and two waits after a 429. The authority had refused neither: see [F1830](bugs/F1830-a-short-change-was-turned-away.md).

`harder/busy` for 35 s:

| commit | p50 | worst | late | a change's p99 | witness | leader | stolen, % |
| --- | --: | --: | --: | --: | --: | --: | --: |
| a1858023 | 3,623 | 17,578 | 22 | 205,017 | 10.54 | 1,539 | 12 |
| mended | 1,357 | 4,376 | 8 | 40,118 | 9.92 | 605 | 3 |
| a1858023 | 1,675 | 3,270 | 1 | 39,078 | 9.71 | 1,037 | 1 |
| mended | 1,932 | 4,572 | 15 | 48,668 | 9.83 | 559 | 3 |
| a1858023 | 3,108 | 4,855 | 22 | 59,923 | 9.03 | 1,114 | 2 |
| mended | 3,107 | 3,934 | 20 | 46,464 | 9.48 | 648 | 5 |

Over the seven such runs on this page, the mended code's worst tick is 3.0 to 4.6 s. In nine runs without the fix it was 4.4 to 9.9. Those were on other machines, and did not take turns with these.
The median, the number of late ticks and the changes' wait are no better.

## The disk

For many seconds on end, both commits needed 300 to 1,000 ms to take each marker, while cores were idle. So we blamed the one disk that all nodes share.
A busy log's file grows every few seconds, and we suspected that Linux syncs such a write on the caller's own thread, which had [filled the disk's queue before](a-sync-that-nobody-waits-for.md).

| | p50 | worst | late | a change's p99 | witness | leader | busy, % |
| --- | --: | --: | --: | --: | --: | --: | --: |
| mended, with every folder in memory | 1,708 | 2,887 | 0 | 30,745 | 12.30 | 525 | 93 |
| a file that grows is synced by the kernel's threads | 1,449 | 2,952 | 0 | 19,827 | 10.80 | 588 | 88 |
| mended | 1,357 | 2,985 | 0 | 17,450 | 10.98 | 581 | 88 |
| a file that grows is synced by the kernel's threads | 2,076 | 3,120 | 2 | 30,861 | 10.19 | 604 | 83 |

Nothing was stolen. **The change gained nothing, and was not kept.**

The disk is at its limit: after the first two seconds it wrote 325 to 850 MB a second. In the slow spells its flushes fell from about 2,500 a second to about 300, and the cores waited for it for up to 24% of their time.
A statement's 100 KB go into each witness's record and its ledger, which alone is 380 MB. Drafts, and the blank sectors by which files grow, come on top.

But with no disk at all, the cores were 95% busy or more for most of the run, and the changes waited as long. Both limits are reached at once, so to lift one gains little.

## The witness

`perf` took 19,305 samples of 60 witnesses among 128, on a crowded machine. So few all keep every draft; among 2,000, a fifth do.

| share of a witness | % |
| --- | --: |
| being interrupted, the monitor thread and Go's scheduler | 19 |
| taking packets in, and sending them | 17 |
| BLS | 13 |
| applying the changes | 13 |
| collecting garbage | 7 |
| drafts, and deposits of full certificates | 7 |
| decoding blocks, and their Ed25519 signatures | 7 |
| the record and the ledger | 5 |
| readers | 3 |
| digests of the changes | 1 |
| the rest | 8 |

It is [as flat as before](a-flat-profile.md). One thing stood out: a witness allocates 1.8 MB for a statement of 100 KB. We took out the new memory for a block's symbols, a segment of one block, votes, drafts,
rewritten logs, blank sectors and the ledger's write. We also tried 10 s between collections, in place of 5. Four networks of 128 ran side by side on the quiet machine, twice:

| | a witness's CPU | its MiB |
| --- | --- | --- |
| mended | 16.64, 16.41 | 25.1, 24.8 |
| 10 s between collections | 17.35, 16.57 | 24.5, 24.6 |
| less garbage | 16.50, 16.37 | 23.5, 23.2 |
| both | 16.63, 16.41 | 26.1, 26.0 |

And with 2,000:

| | p50 | worst | late | a change's p99 | witness | leader | stolen, % |
| --- | --: | --: | --: | --: | --: | --: | --: |
| mended | 3,512 | 4,622 | 29 | 66,101 | 9.96 | 675 | 5 |
| both | 2,062 | 3,688 | 5 | 32,005 | 10.16 | 608 | 0 |
| mended | 1,991 | 3,267 | 6 | 33,568 | 10.21 | 589 | 0 |
| both | 2,778 | 3,616 | 12 | 44,885 | 9.69 | 635 | 1 |
| mended | 1,774 | 3,090 | 1 | 26,236 | 10.44 | 591 | 0 |
| both | 1,672 | 4,638 | 4 | 18,846 | 10.44 | 550 | 0 |

**That is under 1%, and neither was kept.** The history has the code.

## Against the roofline

The 10 ms are not the price of 300 changes. They are what the machine has to give, and the leader sends fewer changes until that is enough: a witness sent 51 to 96 KiB a statement, where the small networks sent 105.
The rest queue, and so the changes wait for tens of seconds. The small networks carried all, with a worst tick of 597 to 669 and a change's p99 of about 2,000.

A witness's limit is 2.1 ms and 5 µs a change, or 3.6 ms here, which would be 7 cores. It takes about three times that, without carrying all. The largest part of the gap is packets and waking for them: about 90 each way, each with its own seal and its own way through the kernel.
To close it takes larger symbols, and a record that names the changes in the ledger instead of holding them. Both are changes of format, and neither was tried.

## `bursts`, and a handover

These had the recorder's clients attached. The recorder's own record was not checked. The aim is a worst tick of 2 s.

| scenario | commit | p50 | worst | late | a change's p99 | the batches | witness | leader | stolen, % |
| --- | --- | --: | --: | --: | --: | --- | --: | --: | --: |
| `bursts`, the first 72 s | a1858023 | 472 | 2,538 | 0 | 15,782 | 4,506; 15,201 | 8.28 | 454 | 0 |
| | mended | 445 | 1,713 | 0 | 12,226 | 4,590; 10,996 | 8.39 | 416 | 0 |
| the review's `handover`, 70 s | a1858023 | | | | | | | | |
| | mended | 930 | **5,989** | **13** | 9,471 | | 7.48 | 368 | 13 |
| the same, on another machine | mended | 3,679 | **7,503** | **41** | 23,643 | | 8.47 | 784 | 3 |

`bursts` met its aim in that one run. Its slow ticks are the twelve after the batch of 1,400 delegations, which every witness must decode, apply and store on the same cores.

**The handover misses its aim, and in neither mended run did we find its statement in the log by the end.** We did not trace why.
The host took much of the processors during the first two runs. At `a1858023` the log stood still from 29 s until the end, and we stopped that run before its report.

The last run has no such excuse, and is the worse. The machine was 84% busy. Our guess is the 2,000 runs of `halden roster approve`, each of which reads both rosters on the witnesses' cores, and outranks them there.
That belongs to [F550](bugs/F550-less-room-on-a-crowded-machine.md), which stays open.

## In the simulator

Each was played once, whole, at `18237112`. The aims are a p99 of 1 s, a worst tick of 2 s, and 3 s for changes. No tick was late.

| scenario | witnesses | p50 | p99 | worst | floor | a change's p99 |
| --- | --: | --: | --: | --: | --: | --: |
| `harder/schemers` | 2,000 | 268 | 528 | 547 | 273 | 1,787 |
| | 1,000 | 255 | 364 | 443 | 272 | 1,657 |
| `harder/registry` | 1,000 | 423 | 856 | 856 | 172 | 2,472 |

With 2,000 witnesses, `harder/registry` outgrew the 9.5 GB that we could give it.
