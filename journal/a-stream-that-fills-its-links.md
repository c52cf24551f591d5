# A stream that fills its links

**Problem.** On [254 machines](the-target-on-separate-machines.md#the-limit) the log carried 1,900 changes a second with no core full. A batch of 10 MB took 9 s with 2,000 witnesses, though their links pass it in under 2.
And with 2,000 processes on one machine, [`harder/busy`](what-a-witness-writes.md#what-stands-in-the-way) was bound by packets.

Unless a section says otherwise, figures are simulated, one run each. A run of 2,000 witnesses is slow, so these have 256, in a build whose `groupSize` is 16. The leader then sends its 16 copies as it would for 2,000,
and each witness sends and receives one. What that leaves out is the burst of 127 packets with which a witness passes a symbol on, and the cost of a round of 2,000. "Before" is 38943846.

## Packing: less than we hoped

The study expected half of the bytes. But blocks were compressed with S2 already, and what is left is mostly noise. Each cell is the packed size over the plain one, in blocks of 39 KB.

| | S2, as before | Zstandard | **the noise apart, and Zstandard** |
| --- | --: | --: | --: |
| the changes of `harder/busy` | 0.709 | 0.664 | 0.664 |
| a registry's changes, with NSEC | 0.519 | 0.461 | 0.466 |
| its first zone | 0.638 | 0.581 | 0.554 |
| its re-signing | 0.717 | 0.687 | 0.663 |
| a first zone with NSEC3 | 0.633 | 0.588 | 0.540 |
| its re-signing | 0.786 | 0.757 | 0.685 |
| ns a byte to pack, on a busy machine | 2 | | 4 to 8 |

A re-signing with NSEC now takes 70 bytes for each signature of 64. The second column gains nothing for small changes, and 3 to 10% for a zone. Zstandard's higher levels gain 1%, for up to four times the work.
Unpacking takes 1.4% of a busy witness's CPU, where S2 took 0.7, so in CPU the 7% fewer packets are about a draw. The gain is on the links.

The packer guesses where edits begin, so a block needs nothing before it. The unpacker knows nothing of changes. No message changed: a block in columns begins with a byte that S2 never begins with.

| not built | would save | why not |
| --- | --- | --- |
| naming a re-signed record by its place in the witness's zone | 6 of 70 bytes, or 15 of 79 with NSEC3 | a block could be unpacked only on one version of the zone |
| the signature and the digest inside the coded block, and not in each symbol | 11% of the packets | a witness would hold symbols that nothing has vouched for, in a heap for each root that liars invent |
| half the parity | 6% of the packets, and 2% of a busy witness's CPU | a loss of 5% would take a repair for one block in five |

## A rush: the link was idle for half of the time

Segments were cut at 700, 550 and 400 ms before the tick, each as large as would leave in 250 ms, and a cut that was late was dropped. So the leader sent for at most half of each second.
Its machine passed a few hundred Mbit/s through its tunnels, and a simulated leader of 200 Mbit/s stops at the same rate. On a gigabit the next bounds were three segments of 384 KB, and a backlog of as much.

Now up to two more segments are cut between ticks, if half of a full one is waiting and the last lodging was not slow. The backlog may grow to 1.75 times the largest of the last statements.
It is no larger than before until the stream has carried 2,000 changes a second, so [F173](bugs/F173-changes-wait-too-long-at-the-edge.md) is no worse below that.

Runs of 10 s with witnesses of 50 Mbit/s. "Before" has the new packing. Cells are a tick's p50 and worst, and then a change's p50 and p99, in ms.

| changes a second; the leader's Mbit/s | before | with cuts in a rush | and with the feed paced |
| --- | --- | --- | --- |
| 1,000; 200 | 246, 285; 1,444, 1,965 | 255, 300; 1,459, 1,968 | |
| 1,000; 100 | 257, 430; 2,274, 3,906 | 286, 375; 1,628, 3,654 | 283, 322; 1,585, 2,893 |
| 2,000; 100 | 259, 654; 4,098, not by the end | **786, 1,864;** 4,149, not by the end | 294, 400; 2,504, 4,308 |
| 3,000; 200 | 256, 319; 3,023, not by the end | 292, 313; 1,495, 1,997 | |
| 3,000; 1,000 | 255, 288; 2,194, not by the end | 253, 276; 1,490, 2,562 | |
| 5,000; 1,000 | 269, 332; 3,266, not by the end | 265, 399; 1,762, 3,217 | |

**The first form made ticks slow on a thin link.** The pacer did not know of the changes that the leader copies to its standbys. With the stream always on, they overflowed the link, and were sent again. They are now charged to it.
A tick still takes about 35 ms longer while the leader's link is full, since that is the queue that small changes may have.

**Leaving out the last cut failed.** It never makes its own tick, and it wakes every witness during the lodging. But with 110 and 120 witnesses to a core, a change's p50 rose by 400 ms without it, and the worst tick by 75.

## A batch

`harder/migration`, with its 10 MB and witnesses of 50 Mbit/s. A batch is published at a tick, so the totals move in whole seconds.

| step | the stream, s | from the request to the certificate, s |
| --- | --: | --: |
| before, with the new packing | 5.0 | 8.3 |
| **the standbys deal,** and the window is doubled until the median witness first lags | 2.6 | 6.2 |
| **the window between replicas** follows the queue, from 24 chunks to 192 | 2.5 | 5.3 |

The leader's thread took 20 µs a packet, so it could fill only half of each witness's link. A real one is quicker, but 16 copies are 800 Mbit/s of its gigabit.

| second level | for | against |
| --- | --- | --- |
| witnesses, each passing a symbol to one member of every group | one copy in place of 16 | another hop across the world, and another NAT. A liar's symbol is lost for all groups, so no neighbour has it. Witnesses would pass on what a witness tells them to |
| the standbys, each with some groups | no new message | when one dies, a third of the witnesses lack everything. A standby does not know who has missed the last rounds |
| **the standbys, each with some symbols** | no witness has a part in it, and a slow standby simply gets fewer | three times the leader's link at most, and nothing for a sole replica |

With 2,000 witnesses in their real groups, the batch took 5.2 s, and the worst tick 352 ms.

Small changes stay with the leader. One hand in 200 is lost, and to send it again would cost its statement a second.

Of the 5.3 s, 0.2 go into storing the batch, 0.6 into copying it and storing the copies, 0.2 into the gate, 2.5 into the stream, 0.3 into applying it, 0.5 into the last witnesses' repairs, and 1.0 into the tick.
**The aim of 3 s is missed.** The links alone take 1.5 s and two hops 0.35, so these stages take 3.6 at the least while they follow one another.

With faults and liars, as seconds for the batch, and the worst tick in ms:

| | before | now |
| --- | --- | --- |
| 100 dead, and 40 relays die meanwhile | 8.3; 364 | 5.3; 366 |
| the leader dies meanwhile | 9.2; 420 | 6.2; 420 |
| a quarter swallow symbols | 11.2; 384 | 7.2; 418 |
| a quarter swallow symbols and pieces, and say that they have it all | 9.3; 467 | 7.4; 451 |
| the replicas have 100 Mbit/s | 17.3; 350 | 8.3; 514 |
| the witnesses have 15 Mbit/s | 10.2; 398 | 10.2; 420 |
| `chunks-before-a-batch`, with its 0.7 MB | 3.2; 235 | 2.2; 247 |

Liars gain nothing from a rush either. At 3,000 changes a second the worst tick took 291 ms with a quarter swallowing (before: 330). It took 1,884 when they also confirmed falsely, and all other paths turned bad (before: 1,892).

**A re-signing** of 300,000 delegations, with 128 witnesses, went at 155 blocks a second, which fills 50 Mbit/s. Six million are 25,700 blocks, or 166 s. The simulated gate takes longer than that: 10.5 s for the 300,000, and as long again at a new leader.
So `target/resign` was not played at its size, and **would miss its 180 s** by the gate alone.

**Work outlasts the leader.** Witnesses forgot half a batch after 10 s without news, which is less than a new leader needs to examine it. They now keep it for a second more for each MiB, and ask for nothing meanwhile.
A new leader that had reached the end went on from the first block, to find those that were on their way when the last one died. It now goes backwards from where it began.

## A signed zone

[F3640](bugs/F3640-short-changes-missed-their-tick-in-a-signed-zone.md) took the median wait of `target/tld` from 1,348 ms to 349, with 100,000 delegations and the faults in 45 s. **A change's p99 is 4.7 s, and the aim of 3 is missed.**
Over half of those changes build on one that is not confirmed, and are held until it is. The receipt comes 350 ms after the tick, and the next draft takes only what was cut by 300. So each link of such a chain takes two ticks.
A draft that waited for the second cut would take 40 ms from every tick.

## `harder/busy` with 2,000 processes: still overloaded

These are two runs of 25 s with all of the above, on a quiet AMD EPYC of 32 cores, in a build that counts its messages. The first was the machine's first run, and its host kept it waiting for 10 s in all.

| p50 | worst | late | a change's p99 | a witness's CPU | the leader's KiB a statement | machine busy |
| --: | --: | --: | --: | --: | --: | --: |
| 1,957 | 3,469 | 5 | 29 s | 11.3 | 13,449 | 89% |
| 1,045 | 1,846 | 0 | 10 s | 11.1 | 11,925 | 89% |

**The aim of 4.5 s is missed.** Once the machine was behind, the leader sent this, as the range over spans of 5 s:

| | messages a second | about, in MB |
| --- | --: | --: |
| drafts, proposals and certificates, each sent directly, and most of them again | 7,000 to 16,000 | 6 to 14 |
| dealt symbols | 500 to 1,400 | 0.6 to 1.8 |
| symbols for repairs | up to 1,200 | up to 1.5 |
| chunks, for witnesses that fetch a whole payload | up to 500 | up to 3.5 |
| questions to the sample | 130 to 470 | under 0.1 |

A witness sent up to 16 symbols a second for repairs, beside up to 93 that it passed on. Repairs and chunks come only some seconds after the rounds have become slow, and little is lost, so most answer symbols that are merely late.
They were not cut. A longer wait before a repair is what a liar would teach a witness, to delay a later tick. To ask the leader no sooner than the neighbours in a large roster was built, but it showed no gain, and one run behind NATs was worse.

## The pace in the race

The pace was traced in first loads of 500,000 delegations on that machine. The stream took 4.2 and 5.7 s, where [it had taken](one-pass-over-a-version.md#results) 5.7 to 7.2 on another day. Its cap would allow 1.9.

**The swing is the pace finding what the witnesses' threads can take.** The lag grows whenever it has been over 45 MiB/s for a few rounds, and a fall of an eighth a round is too slow to stop that. One to three times in a load it reaches 120 ms.
The pace then stays at its least for 0.6 to 1 s, as long as a repair takes. We infer that a witness's queue has overflowed: on a busy machine the same trace showed dozens of repaired blocks. The first second goes into rising from 6 MiB/s.

| tried, and not kept | the stream, s |
| --- | --- |
| [judging a witness by the last block that it has,](old-losses-show-no-queue.patch) once it loses no more | 4.5 and 4.1, against 4.2 and 5.7. The whole load took 11.4 and 11.0, against 11.4 and 11.9. On a busy machine it was 13.5, 14.8 and 8.7, against 12.8, 13.0 and 13.8. On virtual time it saves 0.6 s for each such loss |
| not counting the leader's own lateness as a lag, and copying the first 64 MiB more slowly | 8.5, 9.0 and 12.8, against 8.0, 8.2 and 13.4, with 400,000 on a busy machine |

The next thing to try is to fall by a third at the first lag of 60 ms, and to remember that pace as a ceiling.
