# F5088: tiny changes to large names take every witness past 512 MiB

**Found by** a model testing the limits, in 0.8.0.

**How it showed.** A token with `--only` gives 1,000 of its names 33 KB each, and then changes an address of each once a second. That is 40 KB a second. Within 35 s the witnesses take over 600 MiB, and the replicas up to 1.5 GiB.

**Cause.** A ledger keeps its recent snapshots. What they take was estimated from the payloads, but a small edit rewrites a name's whole entry, so each kept version is a whole copy of the zone.

The snapshots that a node keeps for peers that fetch them were bounded only by their number, which is 73. Readers of an old snapshot were cut off by the same estimate.

**Fix.** At each statement the ledger walks the two tries, and counts the memory that the old one holds and the new one does not. That takes a fraction of the time to apply the changes. In every zone, it keeps over four versions only
while they hold up to 64 MiB beside the head, and over two only while they hold up to 96. A node keeps no further snapshot for a peer once those that it keeps hold 96 MiB. Those that are over a minute old have as much again. Readers are held to the same count.

| peak MiB, one run each | witnesses | replicas |
| --- | --: | --: |
| the story, before | 618 | 1,525 |
| now | 282 | 580 |
| with 4,000 names, so that each statement rewrites up to 132 MB | 321 | 681 |

These are measured peaks. No run had a cap.

**Tried.** With real memory alone, a large zone kept 32 versions whose pages were on disk. So those still count by the estimate.

**Cost.** Under such changes a node serves as few as two recent snapshots. In a very busy zone, a peer that begins to fetch one while others hold that room may have to begin again.

**Open, and not shown in CI.** Not all memory is bounded by bytes. Each statement that is signed and not yet published holds up to 64 MiB, and eight may wait during an outage. The bounds also add up: with peers that fetch snapshots meanwhile, the worst changes could still take a witness past 512 MiB. Neither was played.

**Tests.** `TestOldVersionsAreBoundedByWhatShortEditsReallyCopy`, `TestPinsAreBoundedByTheirMemory` and `TestBesideCountsWhatAnEditCopies`.
