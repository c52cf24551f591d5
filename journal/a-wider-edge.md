# A wider edge

**The problem.** On 128 machines a typical round took 231 ms, for a distance of 181. Those who decided it lost 13 ms on the way out and 24 on the way back.

The leader asks the *edge* directly: the tenth of the roster with whose pieces a round ends. That went by rank alone. But witnesses stand in clumps, and there a quarter were 181 ms away.
The round needed more of that clump than the edge had, so it waited for the rest to come by a relay: 213 ms of distance, the relay's wait, and its pairing.

**The decision.** The edge also has every witness that is within 30 ms of its furthest, up to a third of the roster.

Simulated, one run each, with 1,000 witnesses of whom 5% were dead. Cells have the median wait in ms, and the KB that the replicas sent in a second.

| round trips | by rank | by distance too |
| --- | --- | --- |
| [the six regions](real-machines-again.md) of those machines | 271; 686 | 239; 734 |
| the matrix `cities` | 266; 735 | 270; 743 |

The second row is within the steps of 4 ms in which a replica reads. It has not been measured on separate machines.

**What is left.** In a profile of the leader at the start of a rush, the tree took 26 ms a statement of its thread, and the gate 180. Adding up the pieces takes about 15 µs each, on one core, so a wide edge of 500 gives back 5 ms of its gain.
