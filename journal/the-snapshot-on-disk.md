# The snapshot on disk

A snapshot was a trie in memory, and the ledger wrote it whole. Six million signed delegations are 1.7 GB, which took 2.4 GB to hold and 4.5 GB
during a large batch, on a witness that has 1 GiB. Every start read and hashed all of it.

All figures are from one core of an AMD EPYC whose 32 cores were oversubscribed, up to fifteen times. Each is one run, and good to a factor of 1.5.

## What it had to keep

- **Snapshots are values.** A witness holds forks that may never be published, the gate tries changes, and readers hold old versions for minutes.
- **The simulator cuts the power** at any write, through `disk.FS`, and replays that from a seed.
- **`Lookup` cannot fail,** and an error of `Apply` means that somebody's changes are bad.

## Stores that others keep

The easiest job that we could give them: 1.3 million values of 1,400 bytes, and then 60 synced batches that each read and replace 3,000 at random. No hashing, and no inner nodes.

| | CPU, µs an update | bytes written | heap, MB |
| --- | --: | --: | --: |
| Pebble 2.1.7, without its log, with a cache of 64 MB | 144 | 11,454 | 83 |
| bbolt 1.5.1 | 53 | 6,976 | 101, and the file is mapped |
| appending to a file, without ever cleaning it | 13 | 1,400 | 34 |

Either would take more for the storage alone than the pages now take with their hashes, inner nodes and cleaning. Neither has versions that can fork. Pebble compacts in goroutines of its own, and bbolt
maps a real file, so the simulator could replay neither. Torchwood's `mpt` was not measured: the releases that have it need Go 1.27.

## The design

A node of the trie may be a hash and a place. A page is a run, or four levels of branches, and is hashed whenever it is read. Pages are appended and never changed,
so a version is a root, a checkpoint is a root whose files are synced, and there is no recovery. Below 32 MiB nothing is paged, and the state file is what it was.

**Changes are made in memory, and saved in the background.** The next change then swaps all that equals the saved tree for its pages. On paper we weighed writing at every `Apply`, which
needs no swap. But the gate would write 5 kB for each trial, rounds would wait for writes, and one failed sync would lose the head. Only work that leaves over 64 MiB loose writes as it goes.

**Cleaning goes by path, and not by age.** Each place carries the oldest file below it, so the root says which files are dead. The first plan moved the live pages of the oldest file. They are scattered, so each
costs its own pages of branches: by arithmetic three times its bytes for small runs, and the cleaning need never end. A lap writes each page once, in order, and ends. Its price is room: three times the zone was measured, and by arithmetic it is four at 3,000 updates a second.

**Damage stops the node.** Giving `Lookup` an error would put a new case into every rule of the gate and the witness, and one that forgot it would refuse a good change or accuse the authority. So a bad page
is a panic of its own type, before which a real node leaves an empty file and exits. The next start reads everything. A read that failed once then costs seconds, and real damage costs a transfer of the whole zone.
Fetching only the lost subtree is not built.

**The simulator** pages nothing by default, so 2,000 nodes still share one snapshot. `--with paged` gives each node its own pages from 100 bytes on. 1,000 such storms passed.

## What it measures

`go test -run - -bench Registry -cpu 1 ./internal/store/pages -names N`, and the same with `-in-memory`. An update replaces two signatures of a random name, and its time includes the saves.
These runs are too short to begin a lap; with laps, lists of 3,000 made 12,000 to 17,000 a second. The files are in the system's cache.

| | 6 million, in memory | 1 million | 6 million, two runs | 14 million |
| --- | --: | --: | --: | --: |
| first load in order of path, names a second | 490,000 | 500,000 | 510,000, 410,000 | 490,000 |
| updates a second, 60 at a time | 55,000 | 16,000 | 17,000, 8,000 | 11,000 |
| 3,000 at a time | 59,000 | 21,000 | 17,000, 16,000 | 10,000 |
| 50,000 at a time | 124,000 | 50,000 | 40,000, 28,000 | |
| a million at a time | 116,000 | 202,000 | 92,000, 69,000 | |
| peak MiB, 3,000 at a time | 2,370 | 97 | 120, 139 | 124 |
| peak MiB, a million at a time, of which 305 are the batch | 4,503 | 628 | 607, 621 | |
| a proof, µs | 11 | 31 | 41 | 36 |
| opening, ms | | 0.4 | 1.6, 1.8 | 2.3 |

**The aim of 300,000 updates a second is met only by a load, and scattered updates are three times slower than in memory.** Among 6 million names one reads about three pages. Checking those takes some 35 hashes of branches and a run of 1.4 kB,
and the new path 20 more and the run again: about 13 µs, and 4 for the reads. The aim is 3.3. It needs hashing in many lanes, which [we keep out of the verifier](the-snapshot-trie.md), and pages that are trusted by a checksum. The profile is flat: SHA-256 24%, allocation 17%, system calls 14%.

Real processes, with a million names of 300 bytes: one replica, two witnesses on one processor each, and a resolver. The zone is unsigned, so the indexes of DNSSEC are not in these figures.

| | a1858023 | now |
| --- | --: | --: |
| a witness, MiB: settled | 528 to 1,057 | 41 to 113 |
| its peak under batches of 30 MB, and of 3,000 names | 1,159, 1,055 | 313, 146 |
| from `kill -9` until it is ready, s | 1.6 to 4.1 | 0.1 |
| a replica's peak, MiB | 3,653 | 788 |
| a resolver's peak, MiB | 922 | 354 |
| ten batches of 30 MB, one after another, s | 72 | 93 |
| twenty of 3,000 names, s | 20 | 40 |
| all folders at their largest, MB | 2,046 | 3,651 |

A batch of 3,000 now takes two ticks, where it just made one. The gate takes 170 ms over it in place of 63, and each node 100 in place of 40.
A witness that fetched the zone in parts peaked at 119 MiB. One that replayed the batches instead peaked at 576, against 1,648.
On a small zone `BenchmarkApply` is the same: 11, 460 and 25,600 µs against 11, 480 and 26,300, the least of five runs in turn.

## Each part's own gain

| | without | with | |
| --- | --: | --: | --- |
| asking for the pages of 256 paths at once, µs an update, files not cached | 270 | 72 | kept, though cached it is 35 in place of 31 |
| keeping 256 pages that lookups have read, µs for `SealsOf` | 70 | 14 | kept |
| keeping 16,384, also for `Differences`, ms for the gate on 3,000 names | 174 | 168 | dropped: up to 40 MB |
| asking ahead when a whole subtree is read, s for 275 MiB, not cached | 2.25 | 2.38 | dropped |

## What is left

- A batch is still whole in memory, and the format still ends at 512 MiB a zone and 256 MiB a batch. Six million names have been through the store, and not through a node.
- Each snapshot that a peer is fetching can hold 16 MiB of its own, and a node keeps up to 72.
- While the disk is full, a large batch is applied in memory.
- A resolver still reads the whole zone at its start, to make the indexes of DNSSEC.

We took nine guards out, one at a time, and the tests missed four. Three have tests now. The fourth is the sync of the folder before files are deleted, which the simulated disk cannot show, since it keeps a folder's changes in order.
