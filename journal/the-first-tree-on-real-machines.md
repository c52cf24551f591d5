# The first tree on real machines

*Overtaken: these runs are of an earlier tree. [Halden on real machines](../docs/real-machines.md) has the present ones.*

The runs were made with [the lab's files](../lab/hosts/README.md). The fields are defined in
[the lab's guide](../lab/README.md#the-report), and [another entry](what-real-machines-showed.md) says what we learned.

**The full run was made on 100 machines, not on 1,000.** We asked for 1,000 twice, for 252 and for 200, and none of those
could be had. So each machine had 20 or 21 witnesses instead of two, and a leader that talks to 1,000 machines is unmeasured.

| run | witnesses | machines | commit | ticks, covered | p50 / p99 / worst, ms | floor | late | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 power cuts | 64 | 20 | `ad1764c` | 600, 501 | 202 / 624 / 1,925 | 158 | 0 | 0 |
| 2 short rehearsal | 2,000 | 100 | `87d24f0` | 280, 252 | 230 / 439 / 691 | 165 | 0 | 0 |
| 3 power cuts | 64 | 20 | `e8f1ae8` | 229, 143 | 197 / 220 / 1,536 | 158 | 0 | 0 |
| 4 disks and clocks | 24 | 8 | `12ef3dc` | 130, 130 | 69 / 316 / 379 | none | 0 | 0 |
| 5 power cuts: **failed** | 64 | 20 | `58a78d3` | 723, 621 | 240 / 1,243 / 3,864 | 165 | **2** | those two |
| 6 rehearsal | 2,000 | 100 | `2d8de09` | 640, 613 | 261 / 481 / 790 | 165 | 0 | 0 |
| 7 power cuts | 64 | 20 | `bffa3f0` | 610, 508 | 240 / 562 / 1,152 | 165 | 0 | 0 |
| **8 the full run** | 2,000 | 100 | `e185223` | 640, 613 | 256 / 456 / 705 | 165 | 0 | 0 |
| **9 power cuts** | 64 | 20 | `e185223` | 605, 502 | 255 / 465 / 1,110 | 165 | 0 | 0 |

| a statement | mean witness: CPU, sent, memory | busiest replica: CPU, sent, memory |
| --- | --- | --- |
| run 1 | 7.0 ms, 18.5 KiB, 17.3 MiB | 50 ms, 126 KiB, 54 MiB |
| run 2 | 4.5 ms, 7.9 KiB, 13.1 MiB | 102 ms, 788 KiB, 262 MiB |
| run 3 | 8.5 ms, 15.4 KiB, 17.3 MiB | 102 ms, 127 KiB, 51 MiB |
| run 4 | 6.8 ms, 11.8 KiB, 18.6 MiB | 67 ms, 55 KiB, 40 MiB |
| run 5 | 8.0 ms, 12.7 KiB, 14.8 MiB | 104 ms, 213 KiB, 44 MiB |
| run 6 | 4.6 ms, 6.7 KiB, 10.8 MiB | 149 ms, 436 KiB, 54 MiB |
| run 7 | 7.1 ms, 12.6 KiB, 13.4 MiB | 83 ms, 147 KiB, 40 MiB |
| run 8 | 3.4 ms, 6.6 KiB, 11.2 MiB | 78 ms, 437 KiB, 56 MiB |
| run 9 | 8.3 ms, 12.7 KiB, 14.7 MiB | 107 ms, 167 KiB, 40 MiB |

The leader changed in every run, so the busiest replica's mean includes time as a standby. Costs include restarts and the
clients' requests. Each history was checked twice: by `halden-lab merge`, and by `review check`, which shares no code with
Halden. From run 2 on, `review record` also played clients of its own. One more trial of our scripts, on run 4's machines, has no
figures: we gave the machines back without the client's record.

## What these machines were

- Virtual machines in one place, with an MTU of 1,500. Distance, jitter and loss were added to their traffic, TCP
  included, which went through tunnels that share the nodes' cores. Processors may differ by a factor of two between
  machines, and speeds between runs.
- The replicas were 8 ms from each other, without loss or jitter. In runs 1 to 3 they stood together.
- A power cut kills the processes, closes no connection and drops all unsynced writes. It tears no 4 KiB block; only the
  simulator does that. A sync takes under a millisecond unless the disk is slowed.
- A killed witness's machine stayed up, and refused connections.
- The load: the real root zone, 20 followers, 200 lookups a second, and 20 changes a second (5 with 2,000 witnesses).

## 2,000 witnesses: runs 8, 6 and 2

Three replicas and a client with eight cores each, and 96 machines with 20 or 21 witnesses each. Those had **one core in
the full run**, and two in the rehearsals. Every path but those among the replicas and the client had 1% loss each way, and
up to 10 ms of jitter. In runs 6 and 8 the client was 8 ms from the replicas, and the replicas' machines sent every other
machine a byte each 12 s, meant to keep the tunnels of a larger network open.

| region | share of the witnesses | round trip to the replicas, ms | Europe | America | Asia | Brazil |
| --- | --- | --- | --- | --- | --- | --- |
| Europe | 25% | 12 | 16 | 92 | 158 | 205 |
| America | 30% | 85 | | 30 | 220 | 118 |
| Asia | 30% | 165 | | | 40 | 325 |
| Brazil | 15% | 195 | | | | 20 |

![The wait of each tick in run 8](first-tree/full.svg)

The full run published 628 statements.

| while | covered ticks | run 8: p50 / worst, ms | run 6 | run 2 | floor |
| --- | --- | --- | --- | --- | --- |
| 5% were offline | 234 | 257 / 271 | 259 / 271 | 230 / 237 | 165 |
| the five busiest relays were dead | 29 | 256 / 265 | 260 / 263 | 232 / 239 | 165 |
| a quarter were dead, killed at once | 40 | 306 / 323 | 305 / 313 | 279 / 334 | 195 |
| the leader was dead, killed in mid-round | 20 | 240 / 705 | 263 / 790 | 223 / 691 | 165 |
| Europe, with all the relays, was cut off | 50 | 450 / 485 | 474 / 484 | 427 / 439 | 195 |
| the next leader was dead, killed between rounds | 19 | 241 / 350 | 258 / 345 | 233 / 279 | 165 |

The aim with 5% offline is a p99 of two floors. It was **270 ms, or 1.64 floors**, in both runs 8 and 6. Meanwhile run 8's leader
spent 88 ms of CPU and sent 389 KiB a statement, in 49 MiB.

After 40% had been dead for 15 s, the next statement came 1.3 s after they were started (0.9 s in run 6, 0.7 s in run 2).
The largest host's records took 42 KiB.

![The wait of each tick in run 6](first-tree/rehearsal-2.svg)

Run 2 had the same faults in 280 s. Its first check by `review` reported 55,988 violations, all at the statements from before
time 0. The fault was in `halden-lab merge`, which had left those statements' roots cut short in the witnesses' records.
With that fixed, the same records pass.

![The wait of each tick in run 2](first-tree/rehearsal.svg)

## Power cuts: runs 9, 7 and 5

Three replicas and a client with two cores each, and 16 one-core machines with four witnesses each, in Europe, America and
Asia as above. The client's paths, and those inside a region, had no delay or loss. The three runs had the same faults, with 112 cuts of a machine's power
each. In run 5 the full disks and the clocks came last.

![The wait of each tick in run 9](first-tree/power-5.svg)

| worst wait, ms | run 9 | run 7 | run 5 |
| --- | --- | --- | --- |
| 6 power cuts of a replica, the leader among them, and 5 of a witness machine | 692 | 585 | 735 |
| 5 cuts of all 19 machines and 2 of all replicas, for 1.5 s: from the cut to the next statement | 2.9 to 3.7 s | 2.4 to 3.4 s | at most 4.1 s |
| a full disk under four witnesses, and under the leader | 276 | 252 | 296 |
| the leader's disk refuses every write, twice, and once four witnesses' too | 334 | 309 | 312 |
| 20 disk operations a second under four witnesses, and each replica in turn | 287 | 269 | **3,864** |
| witnesses' clocks 30 s fast and slow; the leader's 20 s fast, then 20 s slow | 621 | 607 | 452 |
| a replica and eight witnesses cut off: both ways, unable to send (twice), unable to hear | 1,110 | 1,152 | 439 |
| a replica and a witness machine replaced by empty ones | 732 | 678 | 287 |

Both far regions were also cut off for 8 s, which is an outage, as it must be.

Run 5 **broke the promise of three seconds.** The leader waited for each sync of its slow disk, and took 4.4 s to hand over. Two
ticks were late. Since `bafa38b` it syncs in the background, and commits on its followers' disks.

![The wait of each tick in run 5](first-tree/power-3.svg)

![The wait of each tick in run 7](first-tree/power-4.svg)

## The first power cuts: runs 1, 3 and 4

Runs 1 and 3 had the same sizes, with regions at 0, 92 and 158 ms from the replicas. Run 1 had 125 cuts and the other faults
above, but for the disk that refuses every write. We also killed the leader's successor by mistake, an outage of 5 s.
After each of its five cuts of all machines the wait was **9.2 s**. That was a fault in the client: the log was moving again
in about 2 s, but followers went on waiting on connections that the servers had forgotten.

![The wait of each tick in run 1](first-tree/power-1.svg)

Run 3 repeated the cuts with that fixed: 102 of them. From the cut to the next verified statement took 2.8 to 3.8 s. It ended
four seconds into the leader's slow disk, which is its worst wait.

![The wait of each tick in run 3](first-tree/power-2.svg)

In neither run did the leader log that its disk was full. Run 4, on eight one-core machines with no distance to the witnesses,
showed the same again, and that a replica whose every write fails does stand aside. The silence
[was a fault, and is fixed](what-real-machines-showed.md#a-full-disk-that-nobody-noticed).

![The wait of each tick in run 4](first-tree/disks.svg)
