# The target on separate machines

These questions were written down before any machine was borrowed.

| | question | why one machine cannot answer it |
| --- | --- | --- |
| 1 | With a share of a core and a disk of their own, do 2,000 witnesses hold p99 1 s and worst 2 s at 1,000 changes a second, with liars, a handover, and the leader killed at the peak? Where does the time go? | At 300 changes a second [its one disk and its cores are full](where-the-time-goes-by-phase.md), and a witness waits 300 ms for them |
| 2 | At what rate of changes does it break, and what breaks first? | The same |

**The least that can answer them** is 500 cores for the witnesses. With four on a core [an earlier build was on time](on-separate-machines.md#3-many-addresses), and with eight it was not.
A rehearsal on a few machines tries the scripts first.
