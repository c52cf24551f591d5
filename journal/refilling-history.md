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

A busy log's statements were slower than its certificates: an answer ended at 24 KB, and one is asked for at a time. Old runs now end at 64 KB.
With 4 KB of changes in each, `TestTheStatementsOfABusyHistoryAreFilledFast` went from 43 statements a second to 114, or from 8.5 days for a year to 3.2. That is 470 KB a second, or a thirteenth of 50 Mbit/s.
It was left there, since a witness signs meanwhile, and the certificates take as long.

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

## A new archive, a monitor and a resolver

A run of 128 statements takes two round trips, one for itself and one for its proof, and runs came one by one. An archive asked for 16 certificates at a time, and synced after every 128.
So from 50 ms away, round trips bounded all of them.

Now a follower that is far behind its mark fetches up to 16 runs together, each verified as before. It doubles their number while they take under a second, and goes back to one if any fails.
An archive asks for 128 certificates at a time, on connections that are kept.

`BenchmarkLongAbsence` runs the commands: 200,000 unsigned names, 7,200 statements of 20 changes, four witnesses, and 50 ms for each request. These are three runs of each, in turn, on a quiet AMD EPYC.

| s | before | after | the limit |
| --- | --: | --: | --- |
| an archive serves | 7.9 to 8.0 | 2.6 to 2.8 | about 2, to apply the changes in order on one core |
| and has every certificate | 29.0 to 29.1 | 7.5 to 7.7 | 2.8 more, for 128 certificates in a round trip |
| a monitor | 8.6 | 3.2 to 3.4 | about 2, as for the archive |
| a light monitor | 6.5 to 6.6 | 1.2 | 0.7, for seven steps of two round trips |
| a resolver | 0.8 to 0.9 | 0.8 to 0.9 | It fetches the zone anew, however long it was away |

The first build also fetched runs beyond the mark. Those raised the mark out of order, and took turns to do so, which gained a half at best.

Not built: many certificates in one product of pairings. Each has its own signers, and so needs its own Miller loop, which leaves a gain of two at most. An archive spends 2.6 ms of CPU on a statement, and cores are not its limit.
