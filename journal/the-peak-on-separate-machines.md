# The peak on separate machines

These questions were written down before any machine was borrowed.

| | question | why one machine cannot answer it |
| --- | --- | --- |
| 1 | With the hold before service, where does the time go at 1,000 changes a second, with liars, waves of lost disks, a handover and two fail-overs in one run? | Its cores and its disk are full at 300 changes a second |
| 2 | How many changes a second does the log carry, and are ticks on time at ten times that? | The same |
| 3 | What do the changes that follow from those answers gain, in every one of several runs? | The same |

The least that can answer them is about 500 cores for the witnesses: with eight witnesses on a core, [an earlier build was late](on-separate-machines.md#3-many-addresses).
