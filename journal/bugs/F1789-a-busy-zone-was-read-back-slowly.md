# F1789: after all disks were lost, a busy zone took no change for a minute

**How it showed.** In the hour of faults with real processes, every replica lost its disk. Statements came again after 3 s, but 98 in a row were empty, and every change got 503. Nothing was lost.

**Cause.** A leader takes no change until it has the keys of at least the last 600 statements. An answer holds at most one statement of over 16 KiB, and its payload comes apart. So each such statement took two round trips, one after another.

**Fix.** Below a short run the replica asks for 32 statements at once. It verifies them from the top down, and only then asks for their payloads, up to 16 MiB at a time.

| simulated, with 20 witnesses, after ten minutes of | empty statements before | after |
| --- | --: | --: |
| a batch of 137 KB every 2 s | 54 | 9 |
| 100 changes a second | 42 | 6 |

The first row is 40 MB for each of three replicas. So changes still resume later than statements do, in proportion to the bytes of the last ten minutes.

**Tests.** `TestABusyZoneIsReadBackInSeconds` fails without the fix.

**Later.** `TestABusyZoneIsReadBackInSeconds` had passed by luck: ten seeds of twelve took over its 5 s. One lost chunk holds up the read for 400 ms, and 32 statements ahead were too few to keep the link busy meanwhile. It is now 64.
To ask again sooner for a chunk that its source has skipped was built too. That alone left two seeds of twelve late, and was not kept.
