# A busy zone at its limit

## The problem

On 128 machines, cf0c1369 had a change's p99 of 2.8 and 3.7 s at 1,000 changes a second, against an aim of 3. In an overload it carried 1.2 to 1.5 MB a statement, and two ticks of 100 took 1.4 and 1.5 s.
A witness took 36 ms a statement at 1,000 changes a second, and 84 in the overload. From the proposal to its signature it took 3 to 5 ms, so nothing is left of the 55 of 0.8.0.

Real runs below have 30 witnesses of 50 Mbit/s and 50,000 names, on a quiet AMD EPYC of 32 cores, in turn with the build before. Simulated ones are one run each. **Nothing here was played with 2,000 witnesses.** Times are in ms.

## What a witness costs

| at 3,000 changes a second, which is 0.9 MB; on a Xeon | measured | the least, by our count |
| --- | --: | --: |
| applying the changes to the trie | 33 | 8: to parse them, and to hash 2,000 entries and their paths |
| sealing, sending and receiving 750 packets each way | 10 | 8: mostly the kernel's |
| the collector | 4 | |
| BLS | 4.5 | 4.5 |
| a signature for each block, and each symbol's path | 4 | 4 |
| decoding and unpacking | 4 | 2 |
| three digests of the changes | 3.6 | 1.2 |
| writing the draft and the ledger | 4 | 1 |
| the rest, with the scheduler | 8 | |
| in all | 75 | 29 |

**The trie took each busy second for a batch.** It counted steps, and a second of 1,000 changes has over 2,048, though many are of the same names. So each edit copied and hashed a run of 2 KB, and a zone of 16 to 32 MiB was copied whole from about 3,000 changes a second.
It now counts names, and up to 16,384 leave short runs. Blocks are also decoded in reused memory, and the search for seats begins at a rare byte.

| `BenchmarkBusySecond`, with only the bound raised; the best of three on a busy machine | 1,000 a second | 3,000 | 6,000 |
| --- | --- | --- | --- |
| before: ms, and MB allocated | 16, 2.0 | 32, 4.0 | 48, 7.1 |
| short runs | 10, 1.5 | 22, 2.8 | 39, 5.3 |
| runs of 320 bytes in place of 640 (not kept; the machine was too busy to time it) | 1.6 MB | 2.8 MB | 5.1 MB |

| real runs | before | after |
| --- | --- | --- |
| a witness's CPU at 1,000 a second | 44.4, 32.1, 32.7 | 31.8, 31.2, 31.1 |
| at 3,000 | 92.3, 67.8, 70.5; 94.2, 67.9, 72.6 | 67.2, 66.0, 66.6; 66.3, 63.2, 66.1 |
| its MiB at 3,000 | 119 to 126 | 99 to 105 |

The first run of each series was the machine's first, and is slow. **So a witness gains only 3 to 8%, and 15% of its memory,** where the benchmark had promised 15%. We did not find out why. It is still over twice the count above.
What is left is flat. SHA-256 in several lanes would save about a twentieth, and each copy or digest that could go one or two hundredths. Fewer packets would take a new version of the protocol: a symbol has 944 bytes in a packet of 1,280.

To apply each segment as it arrives would shorten the burst at the draft. It was not built, since the busy names and the top of the trie would be hashed for each segment, and the processors are the limit.

The leader spends 6% of its CPU on cutting, coding and dealing for one group, and with 2,000 witnesses 15% on sealing and sending, beside its thread. The gate takes far more. Nothing was changed there.

## How many changes the log carries

A change takes 330 bytes of a witness's link each way. So 50 Mbit/s allow 19,000 a second. Five segments of 384 KB are 6,300 such changes, and **that is three times under the links. The aim of twice is missed.**

**The hold had halved the allowance.** The sizes of the statements on separate machines went 1,023, 1,363, 1,817 KB, and fell back. The allowance falls to 768 KB whenever a statement has waited 400 ms, and since the hold a sound one is served after about that long.
It now goes by the certificate. With 7,000 changes offered a second, a witness passed on 985, 1,098 and 1,068 KiB a statement before, and 1,258, 1,114 and 1,145 after. That is about 3,300 and 3,700 changes a second. The leader then used over a core, mostly at the gate.

**More cuts failed.** [The patch](six-cuts-a-second.patch) cuts every 150 ms, and lets the backlog be twice the largest statement.

| KiB that a witness passed on, a statement | five cuts | six |
| --- | --- | --- |
| simulated, 9,000 offered, 40 witnesses | 1,492 | 1,253, and a tick of 1,340 |
| simulated, 8,000 offered, 112 witnesses in 16 groups | 1,009 | 1,014; with the larger backlog 1,034 |
| real, 9,000 offered, before the allowance was mended | not ended, 1,073, 1,082 | 926, 944, 1,163 |

With one group, confirmations fell behind at six cuts, and the allowance collapsed. With 16 groups the simulated leader's thread is full at about 5,000 changes a second: a segment takes it 110 ms to deal, and only four fit in a second.
So the next step is to have the standbys deal small changes too, as they do a batch.

## Why a short change missed its statement

A change that is sent 500 ms before a tick has 110 to 230 until the draft. In an overload thousands of others come in that time, since the last statement has just made room.

| cause | now |
| --- | --- |
| It waited at the gate behind up to 3,600 others | A change of up to 128 bytes passes 256 or more longer ones, in alternate turns |
| The replica said 429 to it, because those others would keep the gate for over 500 ms | Only the short ones ahead of it count |
| The empty statement after a handover made it count as passed over. It then went into a segment, and missed the next statement too | An empty statement passes nothing over |

We first took the queue for the whole cause. With only that mended, 5 of 72 real ticks in an overload still missed, against 2 of 72 before. The 429 was then found in the simulator, where its fix takes the worst tick of `TestAnOverloadOfTheWitnessesDelaysNoTick` from 1,407 to under 1,000.
**That fix has not been run with real processes.** One more way is known by reading: when the stream falls behind, the backlog's room drops at once, and can then be under half of what waits. Short changes are refused until that has drained.

**The lanes first broke the gate's pace.** Only a short change that was taken showed how far the gate had come among the short ones. So 1,500 bad ones a second passed for a slow gate, and good short changes got 429 for 17 s.
A longer change that is taken now shows it too. `TestBugBadChangesKeepOrdersAndGoodChangesWaiting` found that.

## A change's slowest 1%

On separate machines the slow changes were those of a few statements that came out nearly empty, and of the time in which a tenth of the witnesses swallowed symbols.

**Segments outlast a handover.** They were all cut again for the new roster. Now those that have left still count, if the authority's key stays and at most one witness in 64 is new. Newcomers ask for them.

**Parity follows the losses.** A lean segment outlasts 4%. Under swallowers each needed a repair and missed its draft, and the changes stayed a tick behind. A confirmation that takes 200 ms over the quickest shows that.
For 10 s the segments that a draft waits for then get ample parity. The later ones stay lean, and so show when the losses end. That is not done on slow paths, on a thin link of the leader's, or in a rush.

| simulated, 1,000 changes a second | a change: p50, p99 | a tick: p50, worst | KiB that a witness passed on |
| --- | --- | --- | --- |
| 300 witnesses, paths 70 ms slower, a handover: cut again | 2,123, 2,972 | 487, 771 | |
| kept | 1,751, 2,284 | 523, 619 | |
| 200 witnesses, 20 swallow: lean | 2,112, 2,728 | 323, 502 | 306 |
| ample for all (not kept) | 1,494, 2,023 | 286, 510 | 391 |
| ample for the first planned segment alone (not kept: one that is cut in a rush comes before it) | 1,788, 2,719 | 322, 502 | 336 |
| **ample up to that one** | **1,530, 2,103** | 323, 502 | 352 |

So liars can now make a witness pass on 15% more. A calm run is the same to the byte, and so are five of seven scenarios of `load/` and `rough/` with 200 witnesses.
The worst tick of `busy-at-the-edge` went from 2,710 to 2,385. A change's p99 in `busy-liars`, where a quarter swallow, stays at 3,563.

## What was not explained

- The witnesses' machines dropped 30,000 packets a second from 3,000 changes on. That count may include the tunnels' sockets. No run on one machine met a full socket.
- A client verifies a statement 31 ms after it is served at 0.5 MB, and 38 at 1.5. To hash it takes under 2, so we take that for the way of 21 copies through one tunnel.
