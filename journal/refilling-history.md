# Refilling history

**The problem.** A stress run timed three bulk paths. A wiped witness fetched 15 old certificates a second, which is 24 days for each year of the log. A new archive replayed 885 statements a second.
After a crash, an archive took 63 s and 3.3 GB of writes to index 2.5 million edits again, and that grew faster than the log.

## A witness's holes

The witness asked for 8 certificates, and then rested for 400 ms. That pace suits the usual hole of some seconds, and keeps a crowd of returning witnesses quiet.

Now a node that lacks over 3,600 numbers asks four such questions at once, and rests for 160 ms. For statements it asks one, and rests for 40 ms. Shorter holes keep the old pace.

| in virtual time, 100 ms from its peers | certificates a second | a year |
| --- | --: | --: |
| before, and for the last hour | 16 | 23 days |
| now | 122 | 3 days |

That is `TestALongHistoryIsFilledFastAndEndsAtTheUsualPace`. It was not run with real processes, or with hundreds of witnesses that refill at once.

Each certificate costs a pairing of about 1 ms, so a whole core would take 9 hours for a year. The pace leaves five sixths of a witness's one core to its ticks.
Four answers that come together can still delay a signature by about 35 ms. Larger answers would need a new message. Checking many certificates in one product would at best halve the cost. Neither was built.

## An archive's index

Each transaction put 50,000 keys into a B-tree at random, and so rewrote nearly every page of it. bbolt has no checksums, so [a seal and a chain of checksums](bugs/F2038-an-archive-trusts-a-damaged-index.md) guarded it, and a crash lost all of it.
Larger transactions would have kept both faults.

Now a million edits, or 65,536 statements, make one sorted file that is never changed. Its head has the log's root, and the first key and the checksum of each block. The newest edits are in memory.
A crash loses only those, and damage only one file. Nothing is synced or merged, and bbolt is no longer a dependency.

| `BenchmarkIndex`: 2.5 million edits from nothing, one run each on three busy cores | time, s | written, MB |
| --- | --: | --: |
| bbolt | 28.5 | 3,312 |
| sorted files | 3.2 | 42 |

The cost is in a question about a long time, which reads a block of each file. At 20 changes a second that is 600 reads for each year, and the heads take 30 MB of memory.

## A new archive

This was measured and not changed. With 20 changes a statement, on loopback and six busy cores, it replayed 2,600 statements a second, and had all their certificates at 1,000 a second: 3.4 and 9 hours for each year.
The replay applies each statement to the trie in turn, to check its root. Each certificate takes a pairing.
From 50 ms away, round trips would bound both: 128 statements take two, and 16 certificates take one. Fetching ahead would be the next step.
