# F1793: changes wait long in a zone of six million names

**How it showed.** [On separate machines](../on-separate-machines.md#six-million), with 300 signed changes a second and a fail-over, a change took 3.3 s at the median and 34 s at p99. With 2 million names the p99 was 6.2 s. No tick was late, and nothing was lost.

**Cause.** Not found. The time passes before a change is taken, and the busiest replica used 3.3 of its 8 cores.

**Tests.** None. The simulator gives 4.4 s.

**Still open.** All of it.
