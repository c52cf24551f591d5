# F5533: ticks are slow after a handover at 1,000 changes a second

**Found by** runs with 2,000 witnesses on 254 machines.

**How it shows.** In [one run](../the-target-on-separate-machines.md), 8 ticks of 90 were late around a change of the roster, and took up to 4.9 s. In [the two latest](../release-0-8-on-separate-machines.md#the-target) none was late, but three ticks took up to 2.1 and 2.6 s. So their p99 missed its aim of 1 s.

**Cause.** Not known. Changes miss one or two statements. The simulator shows nothing of it.

**Open, and not shown in CI.** It needs separate machines.
