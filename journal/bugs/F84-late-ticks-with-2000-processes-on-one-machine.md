# F84: with 2,000 processes on one machine, load makes ticks late

**How it showed.** At `8b69e1c`, `harder/busy` had 40 late ticks of 70, and changes waited 47 s at the median. With the recorder's clients added, `bursts` had 42 of 120, and `steady` with a handover 12 of 90.
The machine was 75 to 93% busy. Simulated, and on separate machines, the same scenarios are on time.

**Cause.** The processors run out. Small changes already gave way, by the leader's allowance. A batch did not: its window allows each hop a queue of 600 ms, and a statement takes four hops. A new roster travels as a batch too.

**Fix,** in part. No block of a batch is begun while the oldest statement has waited 500 ms longer than those that met no batch (`stream/yield.go`). If statements are slow without the batch, it goes on after the first of them, so liars cannot stop it.
These are `bursts` with 2,000 processes and the recorder, played by turns on 32 cores that had nothing else to do:

| | late ticks of 120 | the worst, in ms | the batch of 1,400, in s |
| --- | --- | --- | --- |
| before | 9, 4, 2 | 7,707, 3,754, 3,157 | 17.3, 13.5, 11.0 |
| after | 0, 0, 0 | 2,069, 2,813, 2,810 | 15.0, 11.8, 15.8 |

At 8fbd0fd, `harder/busy` had 64 late ticks of 70 on one host, and none on a quicker one. There its changes took 7.8 s at the median, and none was reported lost.
The fixes after that made it worse: [F550](F550-less-room-on-a-crowded-machine.md) has all four runs, before and after.

**What is left.** Slow witnesses miss full certificates in every one of these runs, since those close a second after the first. At a handover each witness reads the roster and meets a new group of 127 at the same moment. That took 28 ms each with 512 witnesses,
spread over a dozen steps. And all witnesses apply a batch at once, which the leader does not pace. The simulator's cores serve in order of arrival, so that shows there sooner than with processes.

**Cost.** Where processors are short, a batch takes up to a third longer. A batch is held for one statement when paths turn slow.

**Tests.** `TestABatchGivesWayToAStatementThatWaitsLongerThanUsual` fails without the fix, and `TestStatementsThatAreSlowAnywayHoldABatchUpOnce` holds its limit. `a-batch-on-few-cores` in `checker/findings` is expected to fail.
`checker/promises/check OUT '^large/'` plays the runs with 2,000 processes. They depend on the machine's speed, so CI does not judge them.

**Attack.** A second reader held proposals back in patterns while a batch of 7 MB was sent to seven witnesses, with ticks of 0.2, 1 and 5 s. No pattern starved it, nor did an outage of 60 s, with or without a new leader.
Where quick and slow statements alternate, each quick one resets what is usual, and the batch took up to 2.5 times as long (31 s for 12 s). It stands still through an outage, and so came 3 to 5 s later. Both tests fail without their rule.

`a-batch-on-few-cores` now needs more witnesses on its core: with 150 the worst tick takes 2,931 ms, and with 180 five are late.
The changes behind its batch wait 15 to 17 s. Since [F5003](F5003-a-served-certificate-is-lost.md) the run of 20 s ends before they are out, and one of 30 s publishes them all.
CI plays the 30 s. In the shorter run, it was luck whether enough statements followed for the lab to call those changes lost. With four seeds the batch takes 16 to 19 s, and 2 to 7 ticks are late, before and after [F5097](F5097-starved-witnesses-overload-the-leader.md).

**Still open.** With all 2,000 witnesses on one machine of 32 cores, a handover, a very large batch or hundreds of changes a second can make ticks late, keep changes waiting for many seconds, and leave witnesses out of full certificates. Use fewer witnesses on one machine, or more machines.
