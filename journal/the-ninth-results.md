# The ninth results

We tried five more ways to spare the leader and the witnesses, and kept none. Then we timed the release.
**With 2,000 processes on one machine, every aim is missed.** In the simulator, four scenarios of five meet theirs, and the fifth misses one by 40 ms.

Runs of processes had a virtual AMD EPYC of 32 cores to themselves, and the matrix `cities`. Each commit was played by its own lab. Times are in ms, and CPU is for a statement.
With under 100 ticks, p99 is the worst. "Stolen" is the share of the processors that the host took, in percent. The lab found no violation but lateness.

## What is missed, and why

| | aim | measured | at a1858023 |
| --- | --: | --: | --: |
| `steady`: p50 over the floor | 1.6 | 1.87 to 1.90 | 2.15 to 2.17 |
| p99 over the floor | 1.75 | 2.09 to 2.47 | 2.30 to 2.33 |
| a change's p99 | 1,550 | 1,687 to 1,702 | 1,748 to 1,761 |
| a witness's CPU | 2.25 | 4.5 to 4.9 | 4.3 to 4.7 |
| the leader's | 65 | 107 to 126 | 127 to 147 |
| `harder/busy`: a tick's p99, s | 1 | 2.9 to 3.6 | 2.5 to 3.5 |
| a change's p99, s | 3 | 15 to 25 | 18 to 31 |
| `bursts`: the worst tick, s | 2 | 2.5 to 4.0 | 1.8 to 3.9 |
| a handover: the worst tick, s | 2 | 7.8 to 12.1 | 9.8 to 10.3 |

**The wait.** In quiet runs the leader stamps 0.1 ms after the tick, and has its threshold at about 210, against a floor of 174. The holders take about 105 more, where the simulator has 67 and their round trip is 40.
So most of the miss is with the holders: 690 of them each make a pairing and a sync at the same moment. With every folder in memory they took 95 to 109, so the disk is not the cause.
The pairings alone are 30 ms of the witnesses' 30 cores. The simulator waits 272, or 1.54 floors, and 283 if its witnesses share 30 cores. It charges a witness 2.8 ms, and not 4.5.

**A change** that just misses a cut waits an interval, a `lead` of 400 and a tick's wait. That is over 1,570 even at the floor, and [the worst round](../docs/on-time.md#the-envelope) has no room for a shorter `lead`.

**A witness's** limit is about 2.1 ms while it checks each certificate. The rest has [no single cause](a-flat-profile.md).

**The leader** sends 1,960 messages a statement in the simulator, and gets 2,050. It sends 815 certificates, 459 proposals, 400 drafts, 119 symbols and 64 deposits.
`perf` put about 18% of a real leader in sending, 18% in receiving, 25% in the protocol, 11% in Go's scheduler, 10% in BLS and 7% in HTTP. So half the packets would save a fifth, or at most a third, and not a half.
About 630 of the messages [bought the shorter wait](a-hundred-milliseconds-off-the-wait.md).

**`harder/busy`** [runs out of cores and disk together](why-a-busy-zone-is-late.md#against-the-roofline). A witness takes 10 ms, where its limit is 3.6.

**`bursts`** has a batch of 1 MB, so 2,000 witnesses take in and store 2 GB on one machine. The emulator was 292 to 758 ms late at p99, against 0.4 in `steady`. The one earlier run that met the aim was a lucky one.

**The handover** has no roofline yet, and its miss is explained only in part. See [below](#with-the-recorder).

## Five trials

Their code is at 1a0b2bdf. Each played `steady` for 25 s, in three turns in this order.

| trial | p50 | worst | witness | leader | stolen |
| --- | --- | --- | --- | --- | --- |
| none, at 2f48f915 | 342, 341, 333 | 382, 410, 400 | 4.85, 4.83, 4.63 | 127, 125, 115 | 1, 1, 0 |
| one `sendmmsg` for 64 packets | 335, 321, 310 | 406, 398, 361 | 4.91, 4.69, 4.24 | 124, 123, 102 | 2, 0, 0 |
| decoded pieces and a message's point are remembered | 335, 327, 323 | 467, 353, 347 | 5.06, 4.35, 4.50 | 139, 114, 115 | 5, 0, 0 |
| the holders' panel is asked only if the nearest fail | 330, 331, 318 | 581, 400, 406 | 4.82, 4.54, 4.53 | 122, 110, 109 | 2, 0, 0 |
| a small segment's symbols gather too | 354, 324, 321 | 488, 358, 389 | 5.04, 4.47, 4.47 | 135, 113, 112 | 4, 0, 0 |
| no relay reports before 130 ms | 338, 326, 332 | 382, 346, 382 | 4.61, 4.44, 4.47 | 117, 107, 110 | 0, 0, 0 |
| all five | 308, 312, 316 | 346, 353, 407 | 4.10, 4.26, 4.23 | 103, 105, 105 | 0, 0, 0 |

The first row flatters the others. On the same day the same code also had a p50 of 317, with 4.32 and 107. So all five together gain between 2 and 16% of the leader.

The two changes of protocol cost time under faults. In the simulator the panel saves 150 messages each way and 6% of the leader, and the late reports 112 messages and 2%.
With both, p99 rose from 631 to 861 in `quarter`, from 598 to 706 in `liars`, and from 528 to 649 in `harder/schemers`.

`sendmmsg` looked best, so we wrote it properly, at 681852d0. It took turns with its parent six times, and four more on another machine:

| | p50 | witness | leader | stolen |
| --- | --- | --- | --- | --- |
| without | 429, 324, 322, 340, 443, 322 | 5.81, 4.52, 4.45, 4.78, 5.91, 4.45 | 153, 114, 111, 120, 164, 103 | 15, 0, 0, 1, 18, 0 |
| with | 324, 313, 390, 317, 325, 315 | 4.63, 4.27, 5.47, 4.23, 4.28, 4.29 | 115, 99, 143, 98, 104, 99 | 0, 0, 11, 0, 0, 0 |
| without, and every folder in memory | 321, 328, 312 | 4.78, 4.76, 4.30 | 131, 120, 108 | 4, 5, 0 |
| with, on the other machine | 546, 418, 378, 372 | 6.80, 5.71, 5.47, 5.33 | 274, 146, 140, 141 | 24, 10, 5, 3 |
| without | 505, 381, 368, 369 | 6.59, 5.38, 5.34, 5.25 | 198, 141, 146, 140 | 22, 5, 3, 2 |

The quiet runs suggest 5 ms of the wait and a tenth of the leader. But their ranges overlap, and the second machine showed nothing.

The profiles came from six runs of 30 s under `perf`. At 5c6d6f6b the p50 was 359, 344 and 316, and the leader took 136, 139 and 108. At 2f48f915 they were 416, 320 and 317, and 178, 116 and 107.

## The release

Each of three turns played all of these rows. No node crashed.

| scenario | commit | p50 | worst | floor | late | a change's p99 | witness | leader | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady`, 20 s | 947d9cb | 569; 321; 330 | 780; 986; 469 | 172; 174; 172 | 0 | | 10.23; 8.67; 8.47 | 981; 914; 1,001 | 14; 0; 0 |
| | a1858023 | 377; 379; 374 | 406; 400; 406 | 174 | 0 | 1,755; 1,748; 1,761 | 4.71; 4.32; 4.38 | 147; 127; 132 | 0 |
| | 1b7081fa | 322; 326; 331 | 359; 377; 430 | 172; 172; 174 | 0 | 1,702; 1,701; 1,687 | 4.60; 4.49; 4.88 | 112; 107; 126 | 0; 0; 2 |
| `failover`, 45 s | a1858023 | 514; 506; 503 | 1,503; 1,557; 1,491 | 228; 231; 231 | 0 | 2,137; 2,201; 2,043 | 4.01; 3.93; 3.93 | 97; 96; 97 | 0 |
| | 1b7081fa | 415; 408; 414 | 1,087; 916; 1,121 | 240; 231; 240 | 0 | 2,036; 2,009; 2,040 | 4.21; 4.03; 4.14 | 97; 89; 97 | 0 |
| `harder/busy`, 25 s | a1858023 | 2,823; 1,563; 1,293 | 3,464; 2,460; 2,835 | 174 | 8; 0; 0 | 30,736; 20,550; 18,246 | 9.34; 10.10; 10.41 | 1,042; 993; 931 | 2; 0; 0 |
| | 1b7081fa | 1,342; 1,363; 2,233 | 3,615; 2,968; 2,886 | 172 | 2; 0; 0 | 15,291; 16,526; 25,221 | 10.64; 10.53; 9.95 | 430; 537; 570 | 0 |

At the median, `steady` is no faster than the first version's quiet runs. It takes about half of that version's CPU at a witness, and an eighth at the leader.
The queue of `harder/busy` grows for as long as it is played, so these runs look better than [those of 35 s](why-a-busy-zone-is-late.md) without being so.

### With the recorder

These are the runs of [the check](../checker/promises/README.md), in three turns. The recorder's own record was not checked. No node crashed.

| scenario | commit | p50 | worst | late | a change's p99 | witness | leader | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `bursts`, 72 s | a1858023 | 995; 508; 495 | 3,882; 3,066; 1,762 | 4; 2; 0 | 18,676; 15,209; 13,658 | 9.83; 8.73; 8.53 | 689; 538; 490 | 2; 0; 0 |
| | 4f2eb899 | 576; 477; 488 | 3,585; 3,953; 2,479 | 4; 3; 0 | 17,556; 17,281; 13,073 | 9.10; 8.75; 8.69 | 580; 502; 473 | 1 |
| `handover`, 70 s | a1858023 | 1,812; 3,109; 711 | 9,750; 9,818; 10,339 | 27; 37; 20 | 36,479; 47,846; 50,291 | 7.87; 7.96; 7.34 | 894; 920; 656 | 1; 1; 0 |
| | 4f2eb899 | 4,251; 830; 966 | 8,316; 8,519; 12,105 | 50; 21; 7 | 23,084; 24,273; 13,841 | 8.59; 7.80; 7.68 | 969; 668; 609 | 5; 0; 1 |
| | 1b7081fa, once | 675 | 7,798 | 15 | 15,032 | 7.84 | 600 | 0 |

**In none of the seven runs had a replica logged the handover by the end,** about a minute after the proposal. Despite [F1840's fix](bugs/F1840-approvals-filled-the-leaders-link.md), 1,919, 1,588, 681 and 809 approvals were told "not yet safe". At a1858023 there were 2,554, 2,975 and 2,081.
In the last run the leader's deaths made no tick late: the first 54 took at most 1,455, and all the late ones were among the last 16. We did not trace what began then.
The machine was 79 to 84% busy, since the 2,000 runs of `halden roster approve` share it. [F550](bugs/F550-less-room-on-a-crowded-machine.md) stays open.

## In the simulator

Each was played once, whole, with 2,000 witnesses, at 2f48f915. The aims are a p99 of 1 s, a worst tick of 2 s, and 3 s for changes. Every promise held.

| scenario | ticks | p50 | p99 | worst | floor | a change's p99 | its worst |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `steady` | 300 | 271 | 279 | 283 | 177 | 1,639 | 1,829 |
| `quarter` | 150 | 423 | 631 | 850 | 273 | 1,886 | 2,919 |
| `liars` | 165 | 398 | 598 | 950 | 273 | 1,809 | 2,059 |
| `failover` | 150 | 374 | 959 | 1,002 | 231 | 1,983 | 2,633 |
| `harder/schemers` | 125 | 268 | 528 | 547 | 273 | 1,787 | 1,889 |
| `harder/registry` | 70 | 459 | **1,040** | 1,040 | 174 | 2,469 | 2,878 |

The p99 of `harder/registry` is the one tick in which the leader dies. It waits 400 ms for the silence, and then for a hand-down and a new round. The next slowest took 555.
That run took 12 minutes and 19 GB, with `GOMEMLIMIT=20GiB`.
