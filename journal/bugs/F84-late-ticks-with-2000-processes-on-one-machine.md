# F84: with 2,000 processes on one machine, load makes ticks late

**How it showed.** At `8b69e1c`, `harder/busy` had 40 late ticks of 70, and changes waited 47 s at the median. With the recorder's clients added, `bursts` had 42 of 120, and `steady` with a handover 12 of 90.
The machine was 75 to 93% busy. Simulated, and on separate machines, the same scenarios are on time.

**Cause.** The processors run out, and the authority goes on taking changes that it cannot publish soon.

**Tried.** Nothing since `87c172f`, whose lean segments took `harder/busy` to 0, 0, 3 and 2 late ticks in four runs, and `bursts` with the recorder to 8. No run has been played until its backlog had drained.

**Tests.** `halden-lab run lab/scenarios/harder/busy.json` and `review/play lab/scenarios/bursts.json OUT` show it. They depend on the machine's speed, so CI does not judge them. `crowded-restarts`
([F91](F91-many-restarts-on-few-cores.md)) is the nearest case in the simulator, and is expected to fail.

**Still open.** With all 2,000 witnesses on one machine of 32 cores, hundreds of changes a second, a large batch or a handover can make ticks late and changes wait for many seconds. Use fewer witnesses on one machine, or more machines.
