# The peak on separate machines

These questions were written down before any machine was borrowed.

| | question | why one machine cannot answer it |
| --- | --- | --- |
| 1 | With the hold before service, where does the time go at 1,000 changes a second, with liars, waves of lost disks, a handover and two fail-overs in one run? | Its cores and its disk are full at 300 changes a second |
| 2 | How many changes a second does the log carry, and are ticks on time at ten times that? | The same |
| 3 | What do the changes that follow from those answers gain, in every one of several runs? | The same |

The least that can answer them is about 500 cores for the witnesses: with eight witnesses on a core, [an earlier build was late](on-separate-machines.md#3-many-addresses).

## The answers

*Before* is cf0c1369, and *after* is 06ee8800. Times are in ms. Every run is given.

1. **On machines that get their processors, the tail met its aims before any change:** p99 was 637 and 869, and the worst 929. The typical tick was 2.1 times the lab's limit, and the hold took 116 of its 379.
2. **About 3,300 changes a second before, and 3,100 after on slower machines.** No tick of 300 was late, with up to 30,000 due each second.
3. **The leader serves a typical statement up to 20 sooner, and a handover made no tick late. The rest is lost in the machines' noise.** The second set of machines had much of its time stolen, and more with each run. There p99 missed 1 s in two runs of three.
   The build before did worse still on them, with two late ticks, but it came last and had the most time stolen. The builds did not take turns, so these runs prove no gain in the tail.

| aim | at 38943846 | now | |
| --- | --- | --- | --- |
| the leader's cost while witnesses are starved: under twice a sound run's | 12 and 20 times | 2.1 times the bytes, simulated. With 2,000 processes, [no gain beyond the noise](repeats-wait-for-starved-witnesses.md#with-2000-real-processes) | **missed** |
| the peak: p99 1 s, worst 2 s, in every run | 1,114 and 1,204 without a handover; 4,879 with one | 718, 1,399, 1,325; worst 740, 1,998, 1,499 | **p99 missed** in two runs |
| the tick in which the leader dies: under 1,000 | 1,114 to 1,204 | 295 to 740 | met |
| the typical tick: 1.5 times the limit | 1.9, without the hold | 1.7, 2.1 and 2.4 times a limit that counts the hold | **missed** |
| a change's p99: 3 s | 4.0 s | 2.7, 3.0, 3.8 s | **missed** in two runs |
| changes a second: half of the 19,000 that 50 Mbit/s allow | 1,900 | 3,100 | **missed** |
| late ticks at ten times that rate: none | | none of 100 | met, [as far as the lab offers it](#the-overload) |
| full certificates in a row that lack a sound witness: 3 | 13 to 23 | 3, 5, 7; and 76 in the overload | **missed** |

The figures of 38943846 are from other machines and somewhat other workloads.

## The machines and the workloads

The witnesses had 125 virtual machines of four cores, 16 on each, in [six regions](real-machines-again.md#the-machines): 592 of them were 24 from the replicas, 496 were 107, 128 were 138, 496 were 181, 160 were 188 and 128 were 284.
Paths lost 1% each way, and had no jitter, caps or NAT. The three replicas and the client had eight cores each, and stood together. Their clocks were set before each run, and drifted by up to 6.
Packets of 1,500 bytes passed through tunnels that use the machines' cores, and processors may differ by a factor of two. The nine runs took 400 core-hours. Only the lab checked their records, and it found no violation but the two late ticks.

- **The peak** lasts 130 s, with 30,000 delegations, 1,000 changes a second, 20 followers and 200 lookups a second. 50 witnesses are dead. From 20 s on the 200 nearest lie, by `bad_signature`, `swallow`, `false_signers` and `stall` in turn.
  In waves every 15 s, 244 honest witnesses lose their disks and 119 are restored across a boot. A roster without the first witness is proposed at 42 s, all 2,000 approve it between 50 and 74 s, and it takes office at about 71. The leader is killed at 30.1 and 105.1 s.
- **The overload** has 100 dead witnesses and no other fault. The rate rises every 20 s.

**The limit** is 183 by the lab's count: 181 to a threshold and back, and 2 of work. The hold adds the round trip to the 501st nearest witness and a sync, which makes **208.** While the nearest liars stall, the hold needs a witness that is 107 away, and the limit is 291.

## Every run of the peak

In the order in which they were played. The stolen shares are the range over spans of 20 s.

| machines | build | wait: p50 / p99 / worst | late | served by the leader, p50 | worst around the handover | a change's p99 | left out | CPU a statement: witness, replica | stolen: the client; the worst replica; the median witnesses' |
| --- | --- | --- | --: | --: | --: | --: | --: | --- | --- |
| first | before | 379 / 637 / 672 | 0 | 348 | 637 | 2,797 | 8 | 36, 543 | 0 to 1%; 2%; 0 to 1% |
| first | before, profiled | 377 / 869 / 929 | 0 | 349 | 580 | 3,685 | 8 | 36, 530 | 0 to 3%; 5%; 1% |
| second | after | 361 / 718 / 740 | 0 | 328 | 718 | 2,682 | 3 | 39, 484 | 1 to 7%; 28%; 4 to 5% |
| second | after, profiled | 434 / 1,399 / 1,998 | 0 | 327 | 1,998 | 3,033 | 5 | 38, 560 | 7 to 54%; 28%; 4 to 7% |
| second | after | 499 / 1,325 / 1,499 | 0 | 369 | 1,235 | 3,836 | 7 | 39, 556 | 25 to 44%; 29%; 5 to 8% |
| second | before | 603 / 3,836 / 4,127 | **2** | 374 | 4,127 | 11,812 | 17 | 41, 588 | 41 to 61%; 67%; 10 to 14% |

## Where the time goes

These are the first run of each build. [The lab's guide](../lab/README.md#where-the-time-goes) defines the rows. Each cell has half / threshold / 90% / last, after the tick.

| | before: the typical tick | its slowest 1% | after: the typical tick | its slowest 1% |
| --- | --- | --- | --- | --- |
| draft sent | −280 | −286 | −272 | −66 |
| draft kept, and heard | −118 / −65 / −31 / 306 | −138 / −71 / −31 / 316 | −108 / −55 / −3 / 328 | 219 / 277 / 373 / 1,216 |
| proposal sent | 1 | 1 | 1 | 279 |
| proposal received | 76 / 107 / 116 / 203 | 72 / 102 / 107 / 358 | 78 / 103 / 118 / 202 | 367 / 401 / 426 / 611 |
| signed and synced | 78 / 110 / 122 / 255 | 78 / 107 / 115 / 373 | 82 / 110 / 125 / 265 | 375 / 409 / 432 / 635 |
| reported | 169 / 228 / 253 / 458 | 142 / 214 / 237 / 624 | 175 / 213 / 267 / 454 | 447 / 486 / 578 / 805 |
| certificate made | 232 | 231 | 232 | 546 |
| held, and heard (half / 90% / last) | 337 / 431 / 680 | 377 / 466 / 879 | 296 / 439 / 739 | 638 / 774 / 1,261 |
| served by the leader | 348 | 376 | 328 | 670 |
| **verified by the client** | **379** | **637** | **361** | **718** |

| mean, question to answer | computing | sending | disk | no core | others | distance | way out | way back | why last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| before: round, first 90% | 1.5 | 0 | 1.1 | 2.2 | 0.1 | 106 | 11 | 21 | |
| last 10% | 2.0 | 0 | 2.5 | 4.8 | 0.4 | 246 | 15 | 30 | distance 98%, a fault 1 |
| hold, first 90% | 3.3 | 0 | 2.7 | 3.9 | 1.0 | 61 | 3.7 | 56 | |
| last 10% | 3.7 | 0 | 3.1 | 3.8 | 1.0 | 170 | 5.8 | 257 | distance 74%, a fault 25 |
| the leader, until certified | 152 | 7.0 | 1.1 | 2.4 | 69 | | | | |
| until served | 88 | 3.9 | 3.3 | 1.5 | 17 | | | | |
| after: round, first 90% | 1.6 | 0 | 2.3 | 3.0 | 0.1 | 105 | 13 | 22 | |
| last 10% | 2.1 | 0 | 5.0 | 7.7 | 0.8 | 242 | 18 | 36 | distance 94%, a fault 2 |
| hold, first 90% | 5.0 | 0 | 4.9 | 12 | 2.9 | 38 | 7.4 | 45 | |
| last 10% | 6.6 | 0 | 13 | 19 | 4.1 | 152 | 16 | 179 | distance 72%, a fault 19 |
| the leader, until certified | 176 | 10 | 2.4 | 9.1 | 35 | | | | |
| until served | 87 | 5.7 | 3.3 | 5.8 | 5.7 | | | | |

The leader's computing is that of all its threads.

- **The hold** went from 116 to 96, where its limit is 25. About 690 witnesses now hold a certificate, where 194 did. But it needs 501 of the nearest 592, so it waits for nearly the slowest of them, on machines where 16 verify and sync at once.
- **[The wider edge](a-wider-edge.md)** had a threshold reported 15 sooner, and the certificate was made no sooner. So here the leader's checks of the reports end the round, which the simulator had not shown.
- **A witness takes 3 to 7 from the proposal to its signature,** where 38943846 took 55.
- **Ten ticks took over 1 s** after the changes, and we traced six. Those at 8 and 14 s of one run and at 103 s of the other were markers that missed their statement, while the client had a quarter to a half of its time stolen. In the tick of 1,998 the handover was served at 552, and the client took the rest.
  Two more came as the liars began to stall, with a round of 400 and a hold of 300.

## The overload

Each cell has the KB of changes that were published a second, and the median and the worst wait. A change has about 360 bytes.

| due a second | before, first machines | after, second machines | before, second machines |
| --: | --- | --- | --- |
| 2,000 | 697; 352, 390 | 697; 424, 583 | 697; 560, 742 |
| 3,000 | 1,071; 408, 511 | 1,070; 441, 582 | 950; 530, 723 |
| 4,000 | 1,159; 444, 655 | 1,141; 517, 1,658 | 982; 670, 1,290 |
| 6,000 | 1,181; 488, 1,497 | 1,113; 517, 847 | 983; 780, 1,795 |
| 30,000 | 1,204; 458, 735 | 1,033; 660, 1,663 | 1,062; 771, 2,305 |
| CPU a statement: witness, replica | 84, 1,290 | 92, 966 | 80, 1,086 |
| most full certificates in a row without a sound witness | 80 | 76 | 100 |
| the median witnesses' machine was busy | 45 to 73% | 52 to 82% | 57 to 71% |

The lab leaves at most 4,096 more changes unanswered than were answered in 3 s, and queues the rest. So the replicas did not see all 30,000.
Four ticks took over 1 s, against two on the first machines. The three that we traced were markers that still missed their statement, despite [the fixes for that](a-busy-zone-at-its-limit.md#why-a-short-change-missed-its-statement). The witnesses' machines dropped 17,000 to 54,000 packets a second from 4,000 changes on.

## On one machine

2,000 processes on an AMD EPYC of 32 cores, by turns.

| `steady`, 30 s | p50 | worst | a change's p99 | CPU a statement: witness | the leader | its KiB |
| --- | --- | --- | --- | --- | --- | --- |
| 38943846 | 231, 232, 240 | 256, 294, 351 | 2,014; 1,448; 1,528 | 4.4, 4.4, 4.9 | 156, 149, 212 | 1,218; 1,098; 1,572 |
| 06ee8800 | 324, 315, 318 | 372, 345, 369 | 1,630; 1,601; 1,609 | 4.3, 4.4, 4.3 | 158, 176, 158 | 1,319; 1,488; 1,309 |
| 947d9cb, the first version | 401, 322, 317 | 507, 479, 482 | | 8.0, 8.1, 8.2 | 531, 798, 895 | 743; 2,549; 2,971 |
| 06ee8800, beside that | 319, 315, 316 | 366, 350, 341 | 1,614; 1,607; 1,633 | 4.6, 4.5, 4.5 | 177, 175, 170 | 1,719; 1,645; 1,570 |

**The 86 that [the hold](bugs/F5003-a-served-certificate-is-lost.md) costs a quiet tick have not been won back.** So the median is now that of the first version, with a shorter tail and far less work.

We also played 40 s of `disks-lost-all-the-time`, with 30,000 names and 20 changes a second. The host took much of the machine's time, and our time limit ended all six runs before their reports, so they give no waits and no costs.
Both builds fell far behind. At the end 38943846 was at statement 37, 20 and 32, with 562, 718 and 571 changes waiting. 06ee8800 was at 33, 33 and 34, with 192, 340 and 218, but it lost less time to the host in each pair.

## What stands in the way

| | the measurement |
| --- | --- |
| The hold waits for the slowest of some 500 near witnesses, or for an ocean if the near ones stall | 96, for a distance of 24 |
| The round ends with the relays' detours and the leader's checks | 232, for a distance of 181. The leader computes for 176 of it |
| A change that misses its statement costs a whole second, and a slow client sends it late | half of the peak's traced ticks of over 1 s, and all of the overload's |
| The witnesses' processors | 92 a statement at 3,000 changes a second, which is three times [our count](a-busy-zone-at-its-limit.md#what-a-witness-costs). Those that fall behind miss the full certificates |
| A leader cannot tell slow witnesses from lossy paths until they take over 1.2 s | [It took 10 s to be sure](bugs/F5097-starved-witnesses-overload-the-leader.md) in one run, and never was in another |
