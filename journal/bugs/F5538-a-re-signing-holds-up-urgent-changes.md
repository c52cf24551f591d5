# F5538: a re-signing of a large zone holds up urgent changes

**Found by** [measuring a registry's zone](../../docs/performance.md#a-registrys-zone).

**How it shows.** A takedown that is sent behind a re-signing waits for it, which took up to 239 s with two million names and power cuts. In the simulator, a re-signing of six million names, during which the leader died, was not published within the run's 470 s.

**Cause.** Versions are published in order, and a new leader examines and sends a batch again. [A wrong price in the simulator](../every-aim-for-a-large-zone.md#a-re-signing-simulated) slows the smaller run.

**Why the simulated run did not end.** It met [F3891](F3891-a-lost-block-cost-the-whole-batch.md), which has since been fixed. That was shown at a tenth of the size, in 8 GB: 600,000 delegations and 20 witnesses, with links of a tenth of the rate, and ten times the price for each name and signature, and for any work on over 1 MiB.

| the leader codes a lost block again | the batch | late ticks |
| --- | --- | --- |
| no, as in the run that failed | taken at 305 s, and not published within 600. The later changes are "taken and not published", as they were then | 0 |
| yes | published after 321 s, where the smaller runs had pointed to 330 | 171 |

Each is one run, and the full size has not been played again. The 171 ticks are changes that waited 172 s just after the batch was published, which is what the simulator charges for a whole check. That fits [its wrong price](../every-aim-for-a-large-zone.md#a-re-signing-simulated), and was not traced further.

**Open, and not shown in CI.** No fix has been tried for the wait, and the runs are too large for CI.
