# Catching up with a busy log

## The problem

[`busy-shifts`](../checker/scenarios/busy-shifts.json) has 300 changes a second. A quarter of the witnesses are away for 30 s, and 3.5 s after they return
another quarter die. With 200 witnesses in the simulator, 9 ticks were late, the worst by a wait of 10.2 s. The returning witnesses replayed about three statements a second.

[Catching up](catching-up-from-many-peers.md) had been designed and measured on a quiet log, and measured every distance in statements. It asked for
runs of 16, and jumped beyond 512. But a statement with over 16 KB of changes ends its run, and the changes are fetched apart, for the first run only. So on a
busy log the parallel replay was a serial one: a round trip for each statement, and at least one more for its changes. No test of the package had more than two changes a statement, outside a batch.

## Decisions

**The distance is bytes.** Replay keeps the mean size of the statements that it has verified since it fell behind. The sizes are certified, so no peer can
inflate it. Batches are left out, since one says nothing about its neighbours. Two things follow from that mean:

- A run is as long as one answer holds, which on a busy log is one statement. Sixteen runs are open at a time, and the changes of all are fetched at once, up to 4 MB.
- Once the missing changes outweigh the zone and those 4 MB, a jump starts. Replay goes on beside it, so a wrong estimate, or a liar's anchor, costs bandwidth and not progress.

**A window is for a peer, not for a blob.** Sixteen downloads would each have asked the best peer for 8 chunks, and it queues 16 for one asker and drops the rest.
Now they share those 16. The blob that lacks least goes first, so a large old batch cannot hold up a statement's changes.

**The sample is a source.** A witness's neighbours are often away when it is. The 32 peers that it asks at its start are random, already in touch, and each says how far its log goes.

Not built: letting one answer carry many statements without their changes. It saves a pairing a statement, but an older witness would take such an answer for a lie, and it
leaves holes where the certificates belong. Jumping alone would do for the root, but not for a zone of 25 MB. We changed the three things together, and have not measured them apart.

## Measured

The simulator, 200 witnesses, `busy-shifts` with its rate, absence and zone varied. The time is from a witness's start to its first piece, which waits for a tick.

| zone | changes a second | away | median | slowest | jumped | longest wait of a tick |
| --- | --: | --: | --: | --: | --- | --: |
| root | 50 | 30 s | 2.0 s | 3.1 s | none | 378 ms |
| root | 300 | 30 s | 2.1 | 3.2 | none | 364 |
| root, 2,000 witnesses | 300 | 30 s | 2.1 | 3.2 | none | 476 |
| root | 1,000 | 30 s | 2.1 | 3.1 | all | 612 |
| root, 2,000 witnesses | 1,000 | 30 s | 2.1 | 4.0 | 478 of 480 | 531 |
| root | 1,000 | 120 s | 2.1 | 3.3 | all | 391 |
| 25 MB | 300 | 50 s | 3.1 | 4.1 | none | 468 |
| 25 MB | 300 | 100 s | 5.3 | 9.1 | none | 2,025 |
| 25 MB | 1,000 | 30 s | 3.1 | 4.8 | none | 859 |
| 25 MB | 1,000 | 60 s | 5.8 | 7.5 | none | 2,438 |
| 25 MB | 1,000 | 150 s | 11.9 | over 13 | 2 of 44 | 7 ticks were late |

With 200 real processes, `busy-shifts` has no late tick, and its longest wait is 845 ms.

In [`busy-amnesia`](../checker/scenarios/busy-amnesia.json), wiped witnesses had answered 503 for over 30 s. They now serve after 0.3 to 4.9 s.

With every path at 300 ms and 10% loss, and 300 changes a second, the first piece takes up to 5.6 s after 8 s away, and 9.7 s after 30.
That is a miss, as the long absences from a large zone are, and [the envelope](../docs/on-time.md#coming-back) says so.

## What went wrong on the way

The first test with liars failed. Four near peers who sent one chunk in eight kept the last statement away for over 3 s: a chunk that was written off went back to the
first source in line, who had just skipped it. A source that skips a chunk is now asked after the others. Such liars still stretch 30 statements from 1.0 s to 2.7, and silent ones to 1.8.

We first wrote the envelope in bytes alone: 10 MB, so 100 s at 300 changes a second. Measured, that took up to 9.1 s, about 25 statements a second. The likely limit there is the
sixteen runs, and not the 4 MB. We also expected the jump to win at 50 MB of changes against a zone of 28 MB. It seldom did, and we have not looked into why.
