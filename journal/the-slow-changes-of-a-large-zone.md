# The slow changes of a large zone, and the last figures for a registry

**The problem.** With six million signed names and 300 changes a second, the slowest 1% [took 34 s](on-separate-machines.md#six-million). Several of [the aims](a-zone-in-files.md#every-aim) had no figure.
All runs here were on one busy AMD EPYC: the lab on eight cores, and the races on six, which they shared with two simulations and at times with tests.

## The 34 s

**A wrong guess** was that a new leader waits for its own check of the whole zone. Standbys follow each difference, and no change waited over 0.8 s for a fail-over once the true cause was gone.
The old record could have told us: a stop of 30 s would have held up far more than 1% of the changes that build on nothing.

A profile showed [F1850](bugs/F1850-each-signed-change-walked-all-recent-ones.md): 6.7 of the gate's 7.7 s of CPU went into rebasing.
We played `tld` with 850,000 names and five witnesses with uncapped links, the two builds in turn. The leader died at 25.1 s for 10 s, and all three replicas at 60.6 s for 1 s. Time 0 came after 30 statements in place of 10, by a change that is not committed.

| ms, three runs each | before | after |
| --- | --- | --- |
| a change that was due in the first 50 s: until published, p99 | 52,477; 6,173; 4,536 | 3,498; 3,480; 3,459 |
| from its sending until taken, p99 | 9,654; 2,678; 1,521 | 166; 208; 282 |
| the same, at worst | 54,451; 3,625; 1,753 | 725; 652; 779 |
| from the start of all replicas until a change was taken | 23,634; 23,843; 25,198 | 13,257; 21,092; 23,285 |
| late ticks, all after that start | **19; 20; 21** | **8; 16; 19** |

The first run before the fix has the shape of the one on machines: the queue grew from about the old leader's return, and a few changes waited far longer than the rest. Those were still waiting when all replicas died, which added some 25 s.
With 2 million names, one witness and the scenario's whole 150 s, a change now takes 2,212 ms at p99 and 3,451 at worst, and no tick is late.

**Not changed:** a client stays with the replica that gave it 429. In one run before the fix, the leader gave 630 of 728 such answers in 5 s, and up to eight to one change. To ask another replica would shorten that tail, but add copies just when there is no room.

**Six million were not played again.** We tried, with the limit on a first zone lifted, and the log never began. A leader hashes its first zone on its own thread, and a stall of about that length showed: 0.3 s with 850,000 names, 0.7 s with 2 million and 2.4 s with 6.
At 6 million that deposed each leader in turn, for 57 ballots. Each replica gathered 12 to 15 GB of pages, presumably from its abandoned examinations, and the disk filled up. That is [F1844](bugs/F1844-a-leader-hashed-its-first-zone.md).

## After a restart

A replica that starts checks the whole zone, and as leader takes no change until that has ended. It now keeps the root of the last large zone that passed, and checks no signature if it starts with that very zone. It still makes the indexes.
With 850,000 names on six cores, that takes 2.8 to 2.9 s in place of 7.5. With 150,000 names and kills at ten points of the second, nine starts took 0.9 to 1.2 s and one 2.6 to 2.9.
That one came just as a statement was published, before its check. So did the kills in the table, of which only the first seems to have gained.
A new log's first zone is checked twice, which made the first 9 to 13 ticks late in three runs with the usual time 0.

**Not built:** indexes on disk, which alone would make a restart follow the change. They must be saved with the pages' checkpoint, and take 320 MiB at 6 million names with opt-out.
**No gain:** one allocation for all the keys of an index's page. It took 11.6 to 12.4 s of CPU, against 8.8 to 10.6.

## The race at six million

Each race had NSEC3, one replica and one witness, by changes that are not committed. The first two had 50 updates a second for 120 s. The last had the changes above, a re-signing, and no secondary. All ended with the same records as Knot.

| | 100,000 | 6 million | 6 million again |
| --- | --: | --: | --: |
| the first load, s: a Knot secondary, Halden | 0.9, 11 | 53, 702 | -, 583 |
| serials among the updates | 640 | 14 | |
| behind the secondary, p50 and worst, s | 0.61, 1.62 | -2.03, -1.85 | |
| CPU for the updates, s: the secondary | 5.4 | 19.6 | |
| a replica / witness / resolver | 7.0 / 1.1 / 2.8 | 10.2 / 1.9 / 4.7 | |
| the re-signing, s, after 289 of Knot's own | | | 510 |
| the longest between two statements, s | 1.09 | 1.21 | 1.14 |
| peak MiB of their own: a replica / witness / resolver | 337 / 116 / 129 | 1,290 / 351 / 449 | 1,192 / 353 / 505 |

With 6 million names Knot makes far fewer versions, which flatters the cost of an update there. The resolver had peaked at 547 MiB. While a version is in files, its garbage may now come to an eighth of what is live, in place of a quarter. What that costs in CPU was not measured by itself.

## A batch and a re-signing, simulated

In `harder/migration`, 10 MB were published after 9.3 s. Of the 482 other changes that were due meanwhile, half took under 0.9 s, and the p99 was 6.0 s. The 13 that took over 3 s all edit a name that is in the batch, and so may not pass it. The rest took at most 2.5 s. Over the whole run the p99 is 1.7 s.

`target/resign` was cut down, and the leader died while the batch waited. No tick was late.

| names | witnesses | out after, s | worst wait, ms | the simulation took, minutes |
| --: | --: | --: | --: | --: |
| 200,000 | 2,000 | 33 | 759 | 18 |
| 500,000 | 2,000 | 62 | 799 | 51 |
| 2 million | 20 | 136 | 673 | 9 |

On the line through the first two, 6 million take **about 600 s,** where the aim is 420. With 20 witnesses they would take 410, so [our earlier estimate](playing-the-target.md#the-aims) was too kind.
With 2,000 the busiest replica sent 1.7 GB, about 21 times the batch. For 6 million that is 163 s of its link, but it deals on one thread, at [47 MB/s](six-million-names.md#where-it-stands), which makes 430.

## A full disk

A race with 500,000 names had the replica, the witness and the resolver each on a tmpfs of 900 MiB. Each disk was kept full for 22 s once its node had a temporary file, and again during the re-signing.
No node ended, and the records were Knot's after each phase. The only witness signed nothing meanwhile, as it should. The nodes fell back on memory: 834, 206 and 287 MiB of their own, in place of 400, 174 and 202.
So nothing needed a fix. `TestAFullDiskLosesNothing` dies of SIGBUS if a file's blocks are not taken at once. Btrfs and ZFS may not honour that reservation, and were not tried.
