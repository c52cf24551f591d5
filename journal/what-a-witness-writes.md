# What a witness writes, and why a busy zone swung

## The problem

`harder/busy` puts 300 changes a second, or 100 KB a statement, through 2,000 witnesses on one machine. [Before this work](why-a-busy-zone-is-late.md) its median wait was 2 to 3 s, up to 17 ticks of 25 were late,
and changes waited a minute. **The disk is no longer what a tick waits for, and the swing has a cure. The processors still are the limit, and the scenario still misses its aims** of 700 ms and 4.5 s.

Runs of 2,000 had a virtual AMD EPYC of 32 cores to themselves, and lasted 25 s unless a row says otherwise. Times are in ms. Each row is one run, so small differences mean nothing.

## A vote pins its draft

A witness wrote each statement's changes into its draft, its vote and its ledger, and again whenever a log was rewritten. Now the vote leaves them in the draft.

An earlier prototype just left them out. A dishonest authority could then have a statement signed, withhold its certificate, and lodge rivals until every signer had dropped the changes.
So the vote pins the draft until the synced ledger has that number's payload. A jump leaves a hole there, and the pin stays. A witness without the draft writes the changes into its vote, and so does one whose statement carries notices.
The files keep their format, since a vote without changes could already come back from the mirror.

In `TestABusyWitnessWritesItsChangesTwice`, a witness wrote 3.8 times the bytes of its changes without pins, and now writes under 2.1 times. Two copies remain: the draft, and the ledger.
At the block layer, all 2,000 together wrote 332 to 356 MB a second while they carried 160 to 180 MB of changes. The mirror is in memory, and holds a third copy.

## A wrong guess: that the bytes were the limit

With pins alone, the scenario was hardly better. The first tick has only 32 KB, and it took 1,263 to 1,485 ms on the disk and 451 in memory.
A trace of one witness's requests showed why. Four drafts of eleven first made their file grow: a write of blank sectors, one of the inode and a flush, all on the witness's own thread.
And every second draft needed a sync of the ledger, which also grows.

Now each of the two files takes 1 MiB from the start, and the log begins anew before it would have to grow. The ledger is synced in the background, after the certificate before that.
A quiet witness then syncs its ledger for one draft in 17, where it did so for one in four.

| | p50 | worst | late | a change's p99 | a lodging's wait for the disk | a vote's | cores that wait for it |
| --- | --: | --: | --: | --: | --: | --: | --: |
| files that grow | 1,380 | 2,691 | 0 | 26,737 | 244 | 135 | 3.4 |
| 1 MiB set aside | 2,366 | 3,835 | 4 | 35,992 | 4 | 3 | 0.2 |
| the same, without applying drafts early (as it is now) | 928 | 2,059 | 0 | 13,394 | 8 | 3 | 0.2 |
| 1 MiB, and pauses of 80 ms between reads | 1,041 | 1,468 | 0 | 11,642 | 7 | 6 | 0.1 |
| 1 MiB, for 50 s | 1,090 | 2,458 | 0 | 27,118 | | | 0.3 |

The second row was the machine's first run, and the host took 2% of it. Its disk was as quick as in the others. We did not find out why it was so much later.
The price is 2 MiB of each witness's disk. A folder that exists already gets that room when a draft first does not fit.

Three ways to write less were not built. Writing the changes only into the ledger would halve the bytes, but drafts would then depend on files that an operator may delete and an export leaves out.
Compressing drafts would save 30% of one copy, for a new format. And a growing file could take its frame's tail in place of blank sectors, but the growth itself is what is slow.

## The swing

Under load, statements were empty and twice the usual size by turns. The simulator shows it in 20 s:

    halden-lab simulate lab/scenarios/harder/busy.json --witnesses 400 --cores 4 --duration 25

The allowance was not the cause. A busy zone's first segment is cut 700 ms before the tick, and has 70% of the bytes. The draft gave up on it at −300, or at −400 if the last statement had no certificate yet.
That statement was then empty and the next one double. The double one was slow, so the third gave up again.
When all went well, the draft waited for the last segment instead, which is confirmed at about the tick. So every lodging began 200 ms late.

**Now a draft waits for the tick's first segment until −150, and for no later one.** If it already has an earlier tick's first segment to name, it does not wait at all.

These are simulated, with a witness's processor shared by so many. Each cell is the median wait, the worst, and a change's p99.

| witnesses to a core | before | the first segment until the tick | **until −150** |
| --- | --- | --- | --- |
| 80 | 425; 590; 2,860 | 295; 441; 2,086 | |
| 100 | 317; 669; 2,949 | 331; 467; 2,115 | 338; 425; 2,731 |
| 112 | 341; 569; 2,779 | 378; 591; 2,795 | 347; 460; 2,767 |
| 1, in `busy-schemers` | 385; 517; 1,840 | 221; 353; 1,994 | 221; 353; 1,994 |
| 1, in `busy-liars` | 343; 711; 2,893 | 255; 495; 3,540 | 257; 495; 2,607 |
| 1, in `busy-thin` | 406; 451; 1,816 | 246; 342; 2,002 | 246; 342; 2,002 |

With processors to spare, a change now waits about 150 ms longer, since 30% of changes go in the next statement. A tick waits about 160 ms less.
The worst tick in which all paths turn slow moves either way: from 1,631 to 2,033 in `busy-at-the-edge`, 2,122 to 1,955 in `busy-silent`, 1,638 to 1,757 in `busy-swallowed`, and 1,757 to 1,789 in `false-confirmations`.

We also tried halving the first segment and capping a statement at one and a half ticks' bytes. With 112 to a core that gave a worst tick of 650 in place of 974, before drafts went by the relays. With 100 it was worse.
On a machine that is out of processors, statements still come in uneven sizes, since segments are late by more than a tick.

## Applying a draft before its stamp

We tried applying a draft's changes as soon as the draft is kept. It took 2% off the simulated wait. With 2,000 processes the run without it was the best,
for the work only moves from the round into the lodging. It was not kept then, but [has been since](work-off-a-busy-ticks-path.md). Nor were pauses of 80 ms, which did not lower a witness's CPU.

## All together

0.7.1 (cb358474) and a8bb03b9 ran in turn. These are all the runs. The new commit also has the relayed drafts and early service, and no deposits. No promise was broken but that of time.

| | p50 | worst | late of 25 | a change's p99, s | a witness's CPU | KiB that it passed on | the leader's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.1 | 3,023, 1,996, 2,853 | 4,496, 3,088, 3,466 | 13, 2, 11 | 64, 42, 39 | 10.5, 9.2, 9.5 | 55, 55, 60 | 807, 688, 725 |
| a8bb03b9 | 1,012, 935, 920 | 2,150, 2,226, 2,121 | **0, 0, 0** | 19, 16, 14 | 10.8, 10.7, 11.1 | 85, 92, 96 | 639, 613, 701 |

A witness that carries all changes passes on 105 KiB. So the backlog still grows, and a longer run has a longer wait for changes.

## What stands in the way

The machine is 88 to 90% busy, and the witnesses may use only 30 of its 32 cores. A witness takes 11 ms a statement, against [a limit](why-a-busy-zone-is-late.md#against-the-roofline) of 3.6.
In a lodging and in a round it computes for 1 to 3 ms, and waits 90 to 220 ms for a core. The leader takes 620 to 830 ms a statement, and hardly ever waits, so its questions also arrive 100 to 160 ms late.
It sends 11 MB a statement, of which the stream needs under 2. We did not trace the rest, and suspect the asks that it repeats once witnesses are slow.

| share of the whole machine, by `perf` | % |
| --- | --: |
| nodes taking symbols in, decoding them and passing them on | 20 |
| the lab's switch, clients and checks | 10 to 14 |
| applying changes | 13 |
| allocating and collecting | 8 |
| the scheduler and the monitor thread | 6 |
| page faults, while heaps first grow | 4 |
| Ed25519 | 3 |
| writing drafts and votes | 2 |
| idle | 10 |

Rows overlap a little, and BLS is most of the rest. These machines have no IFMA, so none of these runs had [the faster pairing](a-pairing-in-eight-lanes.md).
Packets are the largest part: about 100 each way for each witness, with 944 bytes of data in each. Fewer would take a new form of symbol, or packets over IPv6's least MTU.

A quiet witness on that machine took 4.3 ms a statement while `perf` ran. The aim is 3. It has two syncs of its own, and we reckon 0.25 more for holds and its ledger.
The disk saw 6.8 requests and 17 KB for each witness and statement, and 1,961 flushes a second in all, since Linux merges them.
