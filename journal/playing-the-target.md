# Playing the target

**The problem.** The target is 2,000 witnesses on 6 million signed delegations, and the simulator could not begin it. Each witness read its own copy of the first zone, and wrote the whole
snapshot at every save, which no real witness does any more. Each replica checked 9.6 million signatures at every start.

Times of the simulator are virtual, and each is one run, which replays exactly. Times of the machine are from a Xeon whose 32 cores had a load of 50 to 90.

## What stands in for what

| the real thing | in the simulator | how it is paid for |
| --- | --- | --- |
| each node's pages | one snapshot in memory for all. A state file holds its root, and a save is due when as many names have changed | 4 µs more for each level that a name has to itself. That gives 88, 62 and 38 µs for lists of 60, 3,000 and 50,000 among 6 million, where 59 to 168, 59 to 135 and 25 to 68 were measured |
| the first load | one ledger is made before the start, and every node gets a copy of its folder | not at all: it is before time 0 |
| a replica's check of the published zone | the difference from the last zone that any replica checked | as the difference from its own, which after a start is everything |
| a jump's pages | each part is checked and dropped | as loaded and written |
| a signature's nonce | one of a million | nothing: the signer is the lab's. The signatures are true, and the gate checks them |

Real pages for each node were weighed on paper: 2,000 times 1.8 GB. So were false signatures, which would have needed a way round the verifier in the product.
What is not charged: reads that miss the system's cache, which on a witness of 1 GiB most would. [Those took](the-snapshot-on-disk.md) 72 µs an update in place of 35.

## A change that alters nothing signed

The first run, with 150,000 names, had slow ticks after each loss of 380 witnesses. Yet every statement was on time. A lean segment has a tenth of parity, so it needs repairs until the leader has seen
that a fifth of its forwarders are dead. The markers could have ridden in the proposal, but in a signed zone nothing overtook ([F22](bugs/F22-a-change-overtakes-its-key.md)). Behind a re-signing they would have waited for minutes.

A change is now *aloof* if the zone verifies, has no ZONEMD record, and the change alters only the NS records of a delegation that stays, or addresses below one.

- **The gate** takes it at once. A slow examination that it has passed stands if the result differs from what was verified only in that same way. So a re-signing is verified once.
- **The queue** lets it overtake changes that touch neither its names nor a cut above them, are not forced, and add no digest. The last rule is for the other direction, in which a rider is put off behind later changes.
- **Nothing passes a difference from a whole zone,** which would then be refused. So behind a hidden primary nothing has changed.

| worst wait, ms | before | after |
| --- | --: | --: |
| 100 witnesses, 150,000 names, 19 die | 2,613 | 633 |
| `tld` with 150,000 names, and after that with 6 million and with other changes to lodging | 2,590 | 1,246 |

**A wrong guess** was that such a change needs no knowledge of the zone before it, since it can break nothing. A test requires that a zone which was broken by force takes nothing but a repair, so the gate must know that its zone verifies.
**Not built:** passing by record. A re-signing edits every delegation's name, so a new NS record waits for it, and only glue passes.

## Witnesses that return

Each row adds one change. The link is 50 Mbit/s.

| | before | after |
| --- | --: | --: |
| a wiped witness of a young log has a million names, s: a jump in place of the first batch ([F1661](bugs/F1661-a-new-witness-held-the-first-zone-in-memory.md)) | 36.5 | 21.7, in an old log |
| the same, with parts compressed | 21.7 | 10.2 |
| back after a minute at 300 changes a second, 150,000 names, p50 and worst ms until it has caught up: chunks compressed | 2,408, 3,495 | 2,127, 3,143 |
| the same with 2 million names: the missed statements applied together | 3,787, 4,566 | 2,841, 3,847 |

| compressed size, and ns a byte | S2 | zstd at its fastest |
| --- | --: | --: |
| parts: unsigned, signed, the root | 0.45, 0.67, 0.81 at 3 | 0.41, 0.64, 0.79 at 13 to 18 |
| chunks of changes, likewise | 0.68, 0.56, 0.73 at 2.6 | 0.66, 0.51, 0.70 at 14 |

S2 was chosen. Parts are too short for zstd to gain much. A peer pays for the bytes before they are compressed, so liars get little more work out of it.

**What is left.** A witness asks each source for a window, and has no window for its own link. At 50 Mbit/s about a fifth of what it asks for is dropped at its own queue, and at 10 Mbit/s most.
A window that shrinks on loss would starve the worst paths, which lose a fifth anyway. One that goes by delay was not built.

## The aims

| aim | measured | |
| --- | --- | --- |
| `tld`: a p99 of 1 s, and a worst wait of 2 s | 739 and 1,274 ms, against a floor of 255. An earlier build gave 739 and 1,246 | met |
| `tld`: a p99 of 3 s for changes | 4,410 ms | **missed** |
| `eviction` resumes within 10 s | after 369 ms, or 1,402 from the restart. It was 521 and 1,431 before this work | met |
| `resign` is out in 7 minutes, with no late tick | not played at its size | **open** |
| a witness signs 3 s after a restart | in `eviction` 1,030 ms at the median, and 3,847 at worst. On 5 million names, after 5 s away, 1,094 and at p90 1,151 | met, but for the worst |
| and after a minute's absence, which in `tld` is 40 or 60 s | 2,235 ms at the median, 3,167 at p90 and 5,114 at worst. Before statements were applied together it was 2,944 and 3,948 | met at the median, and **missed** beyond |
| a wiped witness fetches at half its link's rate | 5 million names, about 570 MB, in 54.9 s at 50 Mbit/s, while peers died. That is 1.7 times the link, or three quarters of it in compressed bytes | met |
| F83, F90 and F91 end | all four marked cases still fail | **missed** |
| 300,000 updates a second | 6,000 to 19,000 | **missed** |

**Changes in `tld`.** Away from the faults, one that is sent when it is due takes 1,455 ms at the median and 2,104 at p99. But 46% build on one that is not confirmed, and [the lab holds them](a-signer-in-the-lab.md) until it is.
Those take 2,252 and 3,949, and around a fault 5,413 at p99. Two confirmations in a row cannot take under 3 s at p99 while one takes 2.1. It needs a way for a sender to say what a change follows, so that it need not wait.

**A minute's absence.** The bytes take half a second of the link. Applying them one by one took about 2.3 s of the witness's core, and a signature waits for the next tick.

**`resign`** costs the simulator too much. It takes over 5 GB for a million names, and a run with 3 million was ended at 17 GB. And 2,000 witnesses would get about 2 billion packets, at 20 µs each.
So each size was played with the other small:

| names | witnesses | the leader dies | out after, s | worst wait, ms |
| --: | --: | --- | --: | --: |
| 700,000 | 20 | afterwards | 48.3 | 648 |
| 700,000 | 20 | at the same share of the work as in the file | 49.3 | 661 |
| 50,000 | 2,000 | after 2 s | 11.3 | 803 |

In proportion, 6 million would take about 420 s, which is the aim with nothing to spare. By the simulator's prices the gate's check takes 170 s of three cores, and the 970 MB take 155 s of a witness's link before compression.
A new leader checks all again. The simulator does not see memory, and a witness still holds a batch whole: at this size that is all of its 1 GiB.

**F83.** In `back-on-slow-paths-busier` the witnesses catch up after 11.6 s at the median. By arithmetic a chunk arrives three times in five, and a peer owes 16 for a round trip of 1.3 s, so each gives 50 KB a second. `back-on-slow-paths` was not played again.
`returning-on-slow-paths` went from a worst tick of 4,141 ms to 2,536, with compression and with other changes to lodging.

**F90.** Its marked case has a zone of 7 MB, so the pages change nothing. Compressed, either the zone or the changes would fit its 10 Mbit/s. But the witness fetches both, overfills its own queue, and has not caught up after 14 s.

**F91.** Its zone is the root, which stays in memory. The worst tick is 4,693 ms. With a save after the first batch, spread over eight statements, the first ticks were quicker, but the backlog then stayed above 3 s to the end. That was not kept.
In the 4 s after the restarts, those hundred witnesses then spent 920 ms on sending, 795 on loading the zone and 620 on signatures, of a core that had 680 to spare.

## Against machines

With 850,000 signed names and 252 witnesses on [machines of their own](on-separate-machines.md), in one run and with other round trips, the waits were 545, 750 and 1,180 ms where the simulator gave 533, 634 and 1,092.
A change took 7.2 s at p99 against 4.1, and a witness 44 ms of CPU a statement against 31. So the simulator flatters changes and witnesses.

## The store, up to 20 million names

`go test -run - -bench Registry -cpu 1 ./internal/store/pages -names N`, one run each, on the loaded machine. The load explains why 6 million are slower than 20.

| | 1 million | 6 million | 20 million |
| --- | --: | --: | --: |
| the zone, MiB | 275 | 1,653 | 5,512 |
| loading it, s | 3.0 | 19 | 59 |
| updates a second, 60 at a time | 15,100 | 5,900 | 9,000 |
| 3,000 at a time | 19,500 | 7,400 | 12,000 |
| 50,000 at a time | 38,400 | 14,700 | 19,900 |
| a million at a time | 182,000 | 50,700 | 39,200 |
| peak MiB, 3,000 at a time | 97 | 118 | 153 |
| a proof, µs | 35 | 91 | 92 |
| opening, ms | 0.5 | 1.7 | 3.9 |

Memory and the time of an update grow with the depth of the trie, and a load with its bytes. The aim allows 3.3 µs an update. One among 6 million hashes some 55 branches and a run of 1.4 kB twice, which is [about 13 µs](the-snapshot-on-disk.md) before anything is read or written.
Torchwood's `mpt` is still not measured: its releases v0.10.0 and v0.11.0 need Go 1.27, and the project's is 1.26.
