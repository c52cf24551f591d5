# One pass over a version

**Problem.** A first load of a million signed delegations took 11 to 18 times as long as a Knot secondary's, and a takedown waited behind a re-signing for over twice as long as at Knot.

## Where the time went

One run of `halden-lab race --delegations 1000000 --nsec3` at 778bb433, with timers around each stage. Three replicas, four witnesses, the resolver and both Knots shared ten cores of a busy Xeon (Sapphire Rapids).
The zone has 1.6 million names and 1.2 million signatures. Its first batch takes 264 MB, and a re-signing's 150 MB. Cells are wall / CPU seconds of one process.

| stage | first load | re-signing | the limit for a load, CPU s | what it waited for |
| --- | --: | --: | --: | --- |
| transfer and parse | 7.8 / 10.7 | 5.1 / 6.1 | 2.7 | one core; the leader also waited 7 s for the other transfers |
| follower: trie, apex, trim | 9.2 / 16 | 10.3 / 22 | 1.7 | one core |
| encode, hash, store | 7.6 / 17 | 6.8 / 12 | 0.4 | one core; the batch is applied as it is stored |
| gate: weigh, trie | 4.4 / 5.3 | 10.6 / 14 | 1.5 | one core |
| gate: policy | 27.0 / 60 | 3.9 / 27 | 0.6 | one core. For 20 s a first zone's apex counted as a new cut |
| gate: DNSSEC | 7.1 / 60 | 7.6 / 56 | 5.5 | the cores |
| **stream, beside the gate** | **55.5** | **34.8** | 2.0 | four fixed caps |
| a witness applies and stores | 4.5 / 4.1 | 6.7 / 6.0 | 1.5 | one core |
| tick, and the resolver's fetch | 6.0 / 3.1 | 4.2 / 1.4 | 0.5 | the tick, and memory |
| resolver: trie | 4.5 / 3.8 | 7.2 / 5.8 | 1.5 | one core |
| resolver: form, DNSSEC, shape | 17.7 / 72 | 28.3 / 72 | 6.1 | the cores, which the standbys' own check of DNSSEC took too: 59 and 66 s each |
| **total** (Knot) | **120** (10.4) | **141** (50.4, of which the signer takes 38) | | |

The limits are counted from these costs on one core: SHA-256 at 1.5 GB/s, 1 µs a name for its path, its hashes and its form, 3.2 µs for a signature with AVX-512 IFMA, and 5 µs a packet. The transfer's is the time of an AXFR that is thrown away.
Only the transfer and the stream cannot be spread over cores. So with 32 cores and a wait of half a tick the limit is about **7 s**, if no stage overlaps another.

Nearly all of the wall time was spent on one core or under a cap. The CPU went into signatures, and into reading the zone again: the leader read it eleven times, at 2.5 s or more each.

## What was built, and what each step gained

The public payload was already a list of changes in the order of their paths, so no format changed. The figures of single steps are CPU seconds or wall seconds on the busy Xeon, one run each, for a million delegations.

| step | before | after |
| --- | --- | --- |
| **Shards.** A long list is skimmed once, checked in stretches, and applied in subtrees of up to 1,024 names on all cores. One goroutine writes the pages, so the files do not depend on the timing | 2.9 s on one core | 0.9 s on ten, 0.7 on 32 |
| The gate does not weigh a change that may touch the whole zone. An overflow shows while it is applied | 1.3 s, and 5.3 for a re-signing | 0 |
| A first zone has no delegations to hide | 20 s | 0 |
| **P-256 with AVX-512 IFMA,** eight signatures at a time. A product and a difference are in Go's assembly, and the rest is in Go | 26.7 µs (crypto/ecdsa: 125) | 5.4 µs |
| the DNSSEC check of the zone, by that alone | 55 s of CPU | 29 |
| **One pass.** The gate's six readings of the zone join one `snapshot.Pass`, and so do the resolver's three | with IFMA, about 50 s of CPU (75 without, less the 26 above) | 33 |
| Large sums are dealt out to the branches of an index, and merged on all cores | the gate takes 9.0 s | 4.7 |
| **Check once.** The ledger takes over the gate's trial, and the leader's watch the gate's indexes | 5.4 s, and 37 s of CPU after the statement | 0.6, and 0 |
| Standbys are told the root that has passed, and make their indexes without the signatures | 59 s of CPU | 21, with the other index's |
| **Files are filled by `pwrite`,** and not through their mapping | 1.9 to 2.6 s for each copy of 264 MB | 0.13 to 0.23 |
| **The pace follows the witnesses** (`stream/pace.go`) | the stream takes 55 s | 16 |
| The gate and the stream begin while the standbys copy the batch | they waited for the copies: 11 to 12.5 s on the quiet machine | 0 |
| A standby encodes the batch from its own copy of the version | it fetched it for 11 to 12.5 s, and the stream got a fifth of its pace meanwhile | it encodes for about 1 s, and fetches nothing after that |
| The leader codes the next blocks on other goroutines | 58% of the stream's time on its thread | not measured by itself |

The verdict names one root, and not two: whether a zone verifies does not depend on the zone before it. A standby that misses the message checks the signatures itself.

**The pace.** The least pace stays 6 MiB/s, which any able witness can spare. Above it, one lagging or silent live witness is enough to bring it down. So liars can only keep it where it was, and the limits on floods stay:
a witness takes more from its group only for symbols that the leader has dealt. A lag includes the round trip, so a roster that spans continents is never dealt to faster. With 2,000 witnesses the leader's gigabit is full at the least pace anyway.

## Results

These are first loads of a million delegations with three replicas, four witnesses and the resolver, alternately on a quiet AMD EPYC of 32 cores. It lacks IFMA. Each cell has all three runs.
The first column, 2c523de2, has the shards, the IFMA code and the one pass. The second adds the pace, the checking once, `pwrite` and the early gate. It lacks the last two rows of the table above.

| | before | after |
| --- | --: | --: |
| Halden, s | 96.8, 89.3, 86.8 | 34.5, 31.4, 35.5 |
| the Knot secondary, s | 10.8, 8.4, 9.3 | 9.4, 6.8, 8.5 |
| times Knot's | 9.0, 10.6, 9.4 | 3.7, 4.6, 4.2 |
| the leader's CPU, s (Knot's: 7 to 11) | 163, 161, 153 | 114, 98, 113 |
| MiB that it writes | 2,158 | 2,145 |
| its peak without files, MiB | 401, 401, 429 | 394, 389, 381 |
| a witness's | 234, 237, 240 | 236, 238, 246 |
| the longest time between two statements, s | 1.07 to 1.09 | 1.08 to 1.13 |

Of the 34.5 s, the transfer and the follower's trie took 5.4, encoding and storing 1.7, the stream 16.8 (beside it the gate 5.4, and the standbys' fetch 12.5), a witness 2.0, the tick and the resolver's fetch and trie 3.3, and its check 4.8.

The standbys' own encoding, the coding ahead and a witness's lower memory were timed together, in the same way, with 500,000 delegations:

| | without | with |
| --- | --: | --: |
| Halden, s | 22.5, 18.7, 17.0 | 16.6, 15.5, 14.9 |
| the Knot secondary, s | 5.5, 3.6, 3.2 | 4.2, 3.1, 3.1 |
| times Knot's | 4.1, 5.2, 5.2 | 4.0, 4.9, 4.8 |
| a witness's peak without files, MiB | 214, 235, 233 | 152, 136, 141 |

**The stream is still the longest stage:** 5.7 to 7.2 s, where its cap would allow 2.2. The pace swung between 6 and 58 MiB/s, so some witness lagged now and then. Why has not been traced, and that is the next thing to do.

On the busy Xeon, one run each:

| | Halden, s | Knot, s | the longest time between two statements, s |
| --- | --: | --: | --: |
| the first load of six million, with one replica and one witness, with the steps of the second column | 290 | 94 | 1.25 |
| a takedown behind a re-signing of 400,000, with every step | 50 | 29 | 1.33 |

With six million the replica's own peak was 1,101 MiB, the witness's 366 and the resolver's 450. After each phase of every run, both sides served the same records.

**All the aims for a load are missed:** twice Knot's time, once with one replica, twice its CPU, and twice the zone's bytes. So is 1.3 times for a takedown.

## What failed

- **A pace that rose by a quarter each 60 ms** put a queue of 456 ms on a link of 100 Mbit/s before the lag showed. An eighth each 50 ms, and a drop to the least pace at a lag of 120 ms, gave 230. With limits of 75 and 150 ms it was 299, so those were not kept.
- **To take a batch before the standbys have it** would have saved a state in the gate. But a replica that lacks a queued batch may not lead, so both standbys would have been unable at once.
- **A fixed 200 ns a byte for those copies** had the gate examine a batch twice on a slow link. Now the verdict waits for as long as no other change needs the gate, and for at most 1 µs a byte.
- **Huge pages and `MADV_POPULATE_WRITE`** for the mapped files: 2.5 to 3.7 s and 1.5 to 1.8 s for 264 MB.
- **A lag that is measured against each witness's usual one** would serve far rosters too. It was not built: with the worst lag of all as the measure, a liar could hide an honest witness's queue, and each of 2,000 is asked too seldom for one of its own.

## What was left, and what stood in the way

[One layout](one-layout.md) goes on from here.

| | what stands in the way |
| --- | --- |
| **A replica still writes 8 times the zone,** and a witness 4. The aim is 2 | The leader's copies are the transfer's piles, the follower's trie, the encoded shares, their join, the stored file and the pages. The shares could be encoded in place, and the nameless file be linked as the stored one, which leaves 4. For 2, pages must be ranges of the batch's file. That is a new format on the disk, and the laps of `store/pages` assume files of 32 MiB |
| The leader builds the trie twice: in the follower and in the gate | The follower's pages are in a scratch file. They would have to be in the ledger's store |
| **No role works on a shard as it arrives.** A witness applies the batch after its last block, and a resolver after its download | A payload need not be sorted, a version ends with two edits of its SOA record, and the digest vouches only for the whole. It would save 0.8 s a million with 32 cores, and 3 s with one |
| The stream takes at least 4.4 s a million | A witness takes 50,000 packets a second from a replica, each with 944 bytes of the batch |
| **Nothing is faster on thin or far links.** A batch of 10 MB still takes 9 s with 2,000 witnesses | That needs fewer bytes (packing by columns, and only the signatures of a re-signing) and a second level of forwarders. Neither was begun |
| A standby without its own copy fetches 196 KB a round trip, and the leader sends 80 MiB/s to all | `wire.MaxInTransit`, and `fetch`'s fixed `replicaRate` |
| **A new leader examines the batch again,** and deals the rest at the least pace | A batch that is not queued ends with its leader. Witnesses report a count of blocks, which shows no lag once some came from an earlier leader |
| [F2701](bugs/F2701-a-restarted-leader-checks-its-zone-first.md): a restarted replica makes its indexes anew | They must be saved with the ledger's checkpoint, since a step needs the old zone too. Their pages are flat bytes, so the format is simple |
| [F2652](bugs/F2652-a-hosters-spare-address-held-up-every-change.md) | Not touched |
| The DNSSEC pass takes more CPU for each name in a larger zone: 51 s a million at six million, against 20 to 35 at one | Not traced. Both machines were busy, and the collector's work on the terms that wait for an index is a guess |
| Without IFMA the signatures are over half of the pass | The portable code takes 27 µs each. AVX2 and NEON have no such path |
