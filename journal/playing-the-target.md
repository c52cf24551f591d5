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
