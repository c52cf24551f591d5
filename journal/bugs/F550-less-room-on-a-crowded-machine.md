# F550: since statements are lodged, a crowded machine is late sooner

**How it showed.** In the check of the promises, as a cost of the fixes since 8fbd0fd. These are its group `large`, with 2,000 processes and the recorder, played once each and by turns on a quiet machine of 32 cores.
Each cell has the late ticks, the median and the worst wait in ms, and the share of processor time that the machine's host took away.

| | at 8fbd0fd | at 6691f41 |
| --- | --- | --- |
| `harder/schemers` | 0 of 125; 540; 1,314; 4% | 48; 2,483; 9,997; 2% |
| `bursts` | 5 of 120; 428; 5,098; 1% | 88; 4,253; 13,345; 7% |
| `failover`, with a handover | 4 of 150; 434; 3,875; 0% | 12; 535; 8,626; 0% |
| `harder/busy` | 29 of 70; 2,478; 5,031; 0% | 35; 2,990; 7,529; 0% |

The check calls all eight runs starved. Full certificates are late too: the lab missed 44 in `schemers`, and none before. The recorder saw no handover in the later `failover`, which is not explained. No run broke a promise of safety at 6691f41.
In an earlier series the host took 7 to 22%. There `bursts` had 39 late ticks before and 47 after, and `failover` 25 and 54. `busy` had 63 before, and afterwards the lab itself ran out of its 20,000 files.

**Cause.** Not established. The processors run out, as in [F84](F84-late-ticks-with-2000-processes-on-one-machine.md), and the busiest replica took 888 ms of CPU for a statement of `schemers` where it took 450.
The suspects are the lodging ([F18](F18-an-honest-authority-stamped-two-statements.md)) and the deposits of full certificates (F183). Each adds a round trip and a sync, and each asks again while answers are only slow.

**Fix.** None yet. Nothing was undone, since those fixes prevent a second stamp and lost data.

**Tests.** `review/promises/check OUT '^large/schemers'` shows it. It depends on the machine's speed, so CI does not judge it.
`pestered-on-few-cores` in `review/findings` is expected to fail. It shows the overload, but little of the difference: without the real round trips, the simulator has 7 late ticks of 14 there, and had 5 at 8fbd0fd.

**Still open.** With all 2,000 witnesses on one machine of 32 cores, a quarter that collude, a large batch or a handover can make many ticks late by up to 10 s, and full certificates later still. That is worse than before statements were lodged. Use fewer witnesses on one machine, or more machines.
