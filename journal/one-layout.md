# One layout

**Problem.** After [the first half of one pass](one-pass-over-a-version.md), a first load of a million signed delegations still took four times as long as a Knot secondary's. The leader spent 14 times Knot's CPU, and wrote the zone eight times.

The hashes, the public formats and the format of the pages have not changed.

## What was built, and what each step gained

A zone of a million delegations takes 252 MiB. Unless a row says otherwise, its figures are of one run on a busy Xeon with IFMA.

| step | before | after |
| --- | --- | --- |
| **The follower builds a version in the ledger's pages, and lends them.** The gate, or a standby's ledger, still works out every hash from the batch. Where a shard comes to the follower's hash, it takes over that page | two sets of pages | one |
| **A batch is encoded in place** (`bulk.Buffer`), **and its nameless file becomes the stored one.** That serves witnesses too | three copies, and two on a witness | one |
| A transfer's piles have each name once, and not once for each record | 1.6 times the zone, by arithmetic | 1.1 |
| The serial's counter reads the apex's edits from the stored file, as a stream | one more copy, just when resolvers download | none |
| those four together: what a replica writes, over the zone | 8.1 | 3.1 |
| **P-256 without IFMA** has a product and a difference for its own modulus, without branches. The product uses `MULX` and `ADX` where there are such. On a quiet EPYC, three runs | 17.5, 20.8, 19.1 µs | 8.0, 10.1, 9.5 |
| the same in pure Go, as on arm64 | 19.0 µs | 13.6 |
| **A run is hashed once.** The pager remembers a keyed checksum of each run that it has written or read, in under 1% of the zone's size | the leader read pages for 6.5 s of CPU in a load, and 19.4 s in a re-signing | not timed by itself. One reading of a million takes a resolver 1.7 s, where it took 2.6 |
| The indexes' leaves are merged as bytes, half as often | 7.0 s of CPU | 3.6 |
| The checks of a name, and the shards, allocate less. With the row above, for 200,000 delegations | 1,739 MB | 784 |
| **A long sorted batch is planned in bundles** of up to 32 names, which are taken apart when their shard is at work | 16 bytes a name: 154 MB for six million delegations | 1 |
| The leader begins the AXFR that checks a version as soon as the IXFR turns out to be long | it waited 4 to 7 s for that AXFR, after the IXFR was applied | they overlap |
| Standbys begin a transfer 100 ms after the leader | in 5 of 6 runs on the quiet machine, one replica's AXFR waited 2.3 to 4 s behind another's. In 3 that was the leader's | not timed by itself |
| A standby fetches nothing while it encodes the batch itself | the leader's thread spent 1.4 s on chunks that were thrown away | not timed by itself |

[Saved indexes](saved-indexes.md) has the restart, and [F2652](bugs/F2652-a-hosters-spare-address-held-up-every-change.md) the second reading of a hoster's customers.

## Results

First loads of a million delegations with three replicas, four witnesses and the resolver, alternately on a quiet AMD EPYC of 32 cores without IFMA. Each cell has all three runs.
The second column lacks the serial's counter, the bundles and the leader's head start.

| | before | after |
| --- | --: | --: |
| Halden, s | 37.3, 28.6, 28.6 | 23.1, 26.9, 22.4 |
| the Knot secondary, s | 10.2, 6.6, 7.1 | 6.8, 7.2, 7.1 |
| times Knot's | 3.7, 4.3, 4.1 | 3.4, 3.7, 3.2 |
| the leader's CPU, s (Knot's: 7 to 10) | 106, 99, 98 | 61, 69, 69 |
| the resolver's | 77, 78, 76 | 40, 41, 40 |
| from the statement until the resolver serves it, s | 7.0, 7.0, 6.8 | 4.1, 4.1, 4.1 |
| MiB that a replica writes | 2,140, 1,940, 1,893 | 1,039 in each |
| a witness | 961 in each | 709 in each |

Of the 22.4 s, the AXFR took 3, and the follower's trie and the encoding 3. The stream took about 10, with the gate's 3 beside it. A witness and the tick took 2, and the resolver 4.

That was before [the stream's last changes](a-stream-that-fills-its-links.md). With every step, a load takes [2.9 to 3.1 times Knot's time](what-0.8.0-costs.md#a-first-load).

### As the zone grows

These are first loads on ten cores of a busy Xeon, one run each, so the times say little. The two larger ones are not alike: a million had three replicas and four witnesses, and six million one of each.

| delegations | 400,000 | a million | six million |
| --- | --: | --: | --: |
| Halden and Knot, s | 27, 6 | 56, 24 | 355, 72 |
| the leader's CPU for a million, s | 57 | 62 | 69 |
| a witness's | 13 | 13 | 18 |
| the resolver's | 27 | 31 | 32 |
| the leader's peak without files, MiB | 242 | 345 | 1,055 |
| a witness's | 105 | 130 | 153 |
| the resolver's | 108 | 145 | 452 |

So the CPU for each name now grows by a fifth over a fifteenfold zone, but for a witness's, and memory grows more slowly than the zone. The disk had no room for more than six million.
Of those 355 s, the batch was ready after 46, the stream and the witness took 258 at about the least pace, and the resolver 50. The longest time between two statements was 2.1 s.
An earlier run of six million, without the bundles, took 260 s (Knot: 79). Its comparison's transfer from the Knot secondary broke off, probably for Knot's timeout, which the race now turns off there. In every other run, both sides served the same records after each phase.

A takedown behind a re-signing, on the same machine:

| delegations | build | Halden, s | Knot, s | times Knot's |
| --- | --- | --: | --: | --: |
| a million | before | 98 | 63 | 1.55 |
| a million | one layout, and a run hashed once | 136 | 87 | 1.56 |
| 500,000 | and the early AXFR. The leader changed meanwhile | 112 | 78 | 1.42 |
| 400,000 | every step here | 57 | 32 | 1.80 |
| a million | and the stream's changes | 141 | 85 | 1.66 |

The machine's other load differed from run to run, and hides any gain. The leader's CPU for a re-signing of a million fell from 109 s to 86, and its writes from 1,390 MiB to 850.

### The aims that are missed

| aim | now | the cause |
| --- | --- | --- |
| a first load in twice Knot's time | 2.9 to 3.1 | In the traced run above, all but the stream takes 12 s, which is 1.7 times Knot's. The stream takes 10 more |
| six million in Knot's time | 3.3 and 4.9 | The stream, and a check of every signature that Knot does not make |
| a takedown in 1.3 times Knot's | 1.4 to 1.8 on a busy machine, but [1.24 in one quiet run](what-0.8.0-costs.md#a-first-load) | The same two, after an IXFR that takes as long as Knot's |
| twice Knot's CPU | about 9 | Without IFMA the signatures alone take 11 s, and Knot's whole load 7. The leader also builds the trie twice, reads it three times, and codes the stream |
| twice the zone's bytes | 3.1 | The piles, in which a transfer is sorted |

## What was weighed and not built

| | why not |
| --- | --- |
| The gate takes the follower's trie as its result, and applies nothing | It would save 2 s of CPU. But a fault in the encoder would then have the authority sign a root that its batch does not make, and that is evidence of a hidden change |
| One AXFR for a first load, and standbys fetch the batch | Three take no longer than one, since Knot serves them on separate threads. The fetch would share the leader's link with the witnesses' stream |
| Pages as ranges of the batch's file | It would leave two copies on a replica, and one on a witness. It needs a new format for the pages, and laps that can free a part of an archived file |
| Piles in memory | The same gain, for the whole zone's size in memory |
| A CRC in each run's page | A new format, which 0.7.1 could not read after a rollback. The checksums in memory gain the same, but for the first reading after a start |
| A witness or a resolver applies shards as they arrive | It would save under a second a million at each with 32 cores, and about 3 s with one. The digest vouches only for the whole, so each would need a way to take pages back |
| A batch check of ECDSA | A signature leaves out its point's y coordinate. To recover that costs about as much as the check does now, and leaves its sign unknown |
| Lower bounds for a witness's memory ([F1792](bugs/F1792-a-witness-hangs-at-its-cap.md)) | They would bring its script's peak to about its limit, so that it passed or failed by chance. Half of that peak is the program and the batch's file |
