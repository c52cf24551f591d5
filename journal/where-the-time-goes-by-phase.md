# Where the time goes, phase by phase

**The problem.** The lab gave a tick's wait and each node's CPU, but not which phase took the time, nor what the machines did meanwhile. Each such question took a trace of its own.
Every run of real processes now prints [a table](../lab/README.md#where-the-time-goes), which defines the words below. All times are milliseconds.

## How it is measured

| option | why, or why not |
| --- | --- |
| the switch's view of the packets | They are sealed, and separate machines have no switch |
| the leader's `/status` | It has two times a statement, and nothing of the witnesses |
| counters in the protocol | They would change with every change of the protocol, and the simulator has no use for them |
| **a wrapper around a node's messages and syncs** | Chosen. It writes a line for each step, with the kernel's counts of CPU time and of waiting for a core |

**It costs a witness 1 to 4% of its CPU, and the leader 3 to 6%.** Three pairs of `steady` with 110 witnesses ran side by side on a busy machine, with and without `--no-table`.
A witness took 5.97, 6.90 and 5.99 ms a statement without timelines, and 6.15, 6.95 and 6.25 with them. The leader took 89.5, 97.4 and 92.2, against 95.3, 102.6 and 95.4.

## The first tables

They are of `778bb433` with these instruments: 2,000 processes on 32 virtual cores of an AMD EPYC, with the real root zone and `cities.csv`. Each is one run.

| scenario | wait: p50 / p99 / worst | limit | times the limit | machine busy, stolen | the switch late at p99 | CPU a statement: witness, leader |
| --- | --- | --- | --: | --- | --: | --- |
| `steady`, 100 s, **on a starved host** | 3,074 / 4,986 / 5,978; 53 late | 182 = 172 + 8 + 2 | 17 | 75%, **25%** | 14 | 7.5, 529 |
| `failover`, 120 s | 447 / 1,283 / 1,486 | 240 = 231 + 6 + 2 | 1.9 | 40%, 2% | 1.1 | 4.9, 178 |
| `harder/busy`, 45 s | 2,330 / 5,667 / 5,667; 18 late | 183 = 174 + 6 + 2 | 13 | 79%, 3% | 48 | 10, 849 |

So `steady` has no table of a healthy machine yet. [Separate machines](the-target-on-separate-machines.md) have one of a later commit.
Without the instruments, three runs of `steady` for 20 s between those had 351 / 1,484, 395 / 537 and 328 / 370, with 6, 9 and 0% stolen.

### When each phase ended

As half / threshold / 90% / last, after the tick.

| | `failover` | its slowest 1% | `harder/busy` | its slowest 1% |
| --- | --- | --- | --- | --- |
| draft sent | −198 | 468 | −392 | −394 |
| draft received | −129 / −72 / −68 / −4 | −135 / −73 / −66 / 638 | −47 / 224 / 791 / 2,155 | 328 / 588 / 876 / 2,947 |
| draft kept | −120 / −69 / −66 / −3 | −131 / −72 / −66 / 658 | 284 / 674 / 1,089 / 2,884 | 1,022 / 1,598 / 2,008 / 4,873 |
| kept, and heard | −59 / 62 / 67 / 163 | 672 / 781 / 781 / 820 | 332 / 619 / 1,133 / 2,883 | |
| proposal sent | 63 | 781 | 819 | 2,915 |
| proposal received | 131 / 184 / 189 / 254 | 866 / 909 / 917 / 1,105 | 1,060 / 1,241 / 1,704 / 2,944 | 2,378 / 2,670 / 3,061 / 4,329 |
| signed and synced | 140 / 189 / 192 / 243 | 918 / 1,014 / 1,020 / 1,107 | 1,321 / 1,756 / 2,129 / 2,995 | 3,004 / 3,500 / 3,872 / 5,652 |
| reported | 219 / 313 / 330 / 473 | 993 / 1,122 / 1,147 / 1,294 | 1,429 / 1,812 / 2,187 / 2,992 | 4,720 / 4,942 / 5,191 / 5,640 |
| certificate made | 323 | 1,140 | 1,824 | 4,952 |
| held, and heard (half / 90% / last) | 414 / 489 / 665 | 1,275 / 1,445 / 1,653 | 2,281 / 2,766 / 2,994 | 5,546 / 5,640 / 5,659 |
| served by the leader | 443 | 1,276 | 2,275 | |
| verified by the probe | 447 | 1,283 | 2,330 | 5,667 |

### What the time was spent on

From the leader's question until it had the answer, for the mean witness.

| | computing | sending | disk | no core | others | distance | way out | way back | why last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `failover`: lodging, first 90% | 0.3 | 0 | 11 | 2.1 | 0 | 102 | 16 | 7.4 | distance 100% |
| round, first 90% | 0.8 | 0 | 3.8 | 1.6 | 0 | 103 | 12 | 21 | distance 98% |
| round, deciding | 0.8 | 0 | 3.6 | 1.5 | 0 | 211 | 6.4 | 11 | |
| hold, first 90% | 2 | 0 | 2.1 | 27 | 1.5 | 37 | 8.3 | 7.5 | distance 99% |
| the leader, until stamped | 59 | 32 | 2.2 | 31 | 143 | | | | |
| until certified | 64 | 14 | 1.3 | 26 | 154 | | | | |
| until served | 29 | 27 | 0.9 | 20 | 44 | | | | |
| `harder/busy`: lodging, first 90% | 1.8 | 0.1 | 241 | 76 | 0.7 | 118 | 245 | 17 | way out 55%, disk 20, distance 14, no core 10 |
| round, first 90% | 2.9 | 0.1 | 181 | 127 | 4.2 | 117 | 236 | 31 | way out 53%, no core 18, distance 12, disk 11 |
| hold, first 90% | 4.2 | 0 | 159 | 93 | 7.5 | 110 | 146 | 20 | way out 45%, no core 26, distance 15, disk 7 |
| the leader, until stamped | 543 | 263 | 14 | 158 | 8 | | | | |
| until certified | 641 | 312 | 11 | 126 | 0.9 | | | | |
| until served | 392 | 164 | 8.4 | 88 | 1.4 | | | | |
| starved `steady`: round, first 90% | 1.9 | 0.1 | 301 | 99 | 0.2 | 117 | 262 | 20 | way out 84%, no core 8, disk 5 |
| the leader, until certified | 484 | 361 | 1.1 | 194 | 0 | | | | |

### What they show

- **With a fifth of the witnesses away, the lodging ends 63 ms after the tick.** The draft leaves at −200, and the threshold is 231 away. The hold takes 120 more. Those two are 183 of the 207 over the limit.
- **A witness computes for under 1% of its answer's time.** The rest is distance, or on a full machine the queue of the one disk and the wait for a core.
- **When ticks are late, the leader never waits.** Its time is all computing, sending and waiting for a core, since it asks again all who are late. That is the way out of 240 ms, and it feeds on itself.
  In the slowest ticks its own standby took the lead from it.
- **A fail-over's own tick** took 1,283. The leader was paused at 50, just before it would have stamped. The standby noticed at 451 and had the lead at 468. It lodged the draft again until 781, had the
  certificate at 1,140 and served it at 1,276. Where the old leader had stamped, the second lodging was saved, and the tick took 1,029.
- **The worst tick, of 1,486, is the one after that.** The new leader drafted a statement at −198, but the marker was not in it. That statement was stamped at 195 and served at 661. The next was
  drafted only at 811, for the following tick. So the marker waited a whole interval.
  A log of a small run shows why. The submitter sent it at −500 to the paused leader, which had been the last to answer, and asked another replica only 265 to 350 ms later. The draft had left at −200.
  A submitter now sends to a second replica at once while a probe of the first is overdue. In a small run with three pauses, that tick was then never among the three slowest.
