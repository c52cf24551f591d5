# Ten thousand changes a second

**The aim.** One replica confirms 10,000 changes a second, at 100 µs of the leader's CPU each. At ten times that the excess gets 429, and no tick is late. With Raft it was 1,400, at 500 µs or more.

**The set-up.** `halden dev --witnesses 4 --profile`, which has three replicas. One sender posts bundles of 200 (400 in a flood) at an even pace, and waits for each receipt. Each change replaces the NS record of one of
50,000 names, a few far busier than the rest, and advances the serial. Runs last 8 to 30 s. CPU is that of the whole process, from `/proc`. The 32 cores were shared, **at a load of 55 to 240**, so every figure is noisy and
probably too high. Nothing was measured on a quiet machine, with 2,000 witnesses, or in a signed zone.

**The floor.** A change rewrites two paths of the trie, its name's and the apex's: some 35 hashes of 65 bytes, or 5 µs. To parse and log it takes about 15 µs.

## At 10,000 a second, sent to the leader

| build | confirmed a second | µs for each | median wait |
| --- | --: | --: | --: |
| the first, in one run | 3,750, and no 429 ([F1482](bugs/F1482-bundles-queued-without-bound.md)) | 179 | 21.7 s |
| with the door | 7,200 and 7,600 | 190 and 197 | 2.4 s |
| and the first two below | 10,000, twice | 135 and 136 | 1.5 s |
| and the third | 10,000, twice | 113 and 120 | 1.1 s |

The last three builds ran in turn. In 50 s more of the last, at 109 to 115 µs, 1% got 429. **So the rate is met, and the cost is missed by a tenth to a fifth.**

| change | its own gain |
| --- | --- |
| `FindApex` looks from the top down, and records and entries are decoded with one allocation | the gate's `BenchmarkSmallChanges`: 67 to 82 µs became 61 to 73, and 25 KB of garbage 14 |
| the gate's trie keeps the names that it has touched in runs of 128 bytes, not 640 | 55 to 62 µs became 43 to 52, and 13 KB 7.6. Other tries keep long runs, which take less memory |
| sweeps of the inbox pass over what the leader has taken | the table's last step |

What is left is 38% the gate, 19% HTTP with the parsing and the log, and 8% the collector. The gate runs on the machine's thread, which is 63% busy, so the limit is near `maxRate`.
To judge many changes as one would save most of the hashing, but two changes can be right together and wrong alone.

## At 100,000 a second

| sent to | build | confirmed in 10 s | 503 | worst tick |
| --- | --- | --: | --: | --: |
| the leader | before F1484's fix | 106,000 | 0 | 249 ms |
| a standby | the same, three runs of 10 or 12 s | 17,000 to 121,000 | 4,500 to 58,000 | 0.9 to 2.2 s |
| | a fixed cost for each change at the gate, 12 s | 38,000 and 108,000 | 7,700 and 55,000 | 1.2 and 2.5 s |
| | and later repeats to the leader, five runs | 2,600 to 6,900 | 43,000 to 88,000 | 2.1 to 5.3 s |
| | and wakes of 5 ms, three runs | 103,000 to 107,000 | 0 | 346 to 485 ms |
| | that, without the later repeats, one run | 88,000 | 0 | 491 ms |

All the rest got 429, at about 5 µs each. The load rose from 55 to over 200 down the table. The first guess, that the standby's repeats swamped the leader, was wrong: alone, that fix made things no better.
The cause was [long wakes](bugs/F1484-a-flood-passed-the-lead-round.md). With the last build the leader was also killed at 10,000 a second, once, and all 120,000 changes were confirmed within 2.7 s.
