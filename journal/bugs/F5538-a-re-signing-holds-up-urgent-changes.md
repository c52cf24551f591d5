# F5538: a re-signing of a large zone holds up urgent changes

**Found by** [measuring a registry's zone](../../docs/performance.md#a-registrys-zone).

**How it shows.** A takedown that is sent behind a re-signing waits for it, which took up to 239 s with two million names and power cuts. In the simulator, a re-signing of six million names, during which the leader died, was not published within the run's 470 s.

**Cause.** Versions are published in order, and a new leader examines and sends a batch again. Why the simulated run did not end has not been traced. [A wrong price in the simulator](../every-aim-for-a-large-zone.md#a-re-signing-simulated) slows the smaller run.

**Open, and not shown in CI.** No fix has been tried, and the runs are too large for CI.
