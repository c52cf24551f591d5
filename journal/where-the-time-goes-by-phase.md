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

## Release 0.8.0

These are of `aa5254b2`: 2,000 processes on 32 virtual cores of an AMD EPYC, with the real root zone and `cities.csv`. Each is one run, no tick was late, and the host took 0% of each.
The limit is the round trip to a threshold of witnesses, one to a majority of the replicas, and the work that nothing can hide.

| scenario | wait: p50 / worst | limit | times the limit | machine busy | the switch late at p99 | CPU a statement: witness, leader |
| --- | --- | --- | --: | --: | --: | --- |
| `steady`, 30 s | 234 / 253 | 185 = 177 + 6 + 2 | 1.26 | 37% | 0.37 | 4.7, 174 |
| `bursts`, 72 s | 247 / 1,798 | 180 = 171 + 6 + 2 | 1.37 | 64% | **626** | 8.1, 398 |
| `harder/busy`, 25 s | 932 / 1,548 | 183 = 174 + 6 + 2 | **5.1** | 90% | 36 | 11.4, 706 |

The end of each phase, as half / threshold / 90% / last, after the tick. The hold has no threshold. `steady` pauses two witnesses now and then, and they are its last.

| | `steady` | its slowest tick | `bursts` | its slowest tick | `harder/busy` | its slowest tick |
| --- | --- | --- | --- | --- | --- | --- |
| draft sent | −305 | −316 | −374 | −393 | −392 | −393 |
| draft received | −232 / −197 / −165 / 2,020 | −236 / −203 / −169 / 2,029 | −278 / −221 / −163 / −55 | 374 / 647 / 986 / 2,599 | −150 / 37 / 370 / 2,766 | 78 / 363 / 834 / 2,971 |
| draft kept | −228 / −195 / −164 / 2,020 | −231 / −202 / −167 / 2,040 | −182 / −135 / −93 / −49 | 576 / 945 / 1,276 / 2,995 | −50 / 166 / 625 / 2,934 | 160 / 596 / 1,234 / 2,989 |
| kept, and heard | −150 / −80 / −18 / 2,149 | −154 / −84 / −20 / 2,220 | −118 / −39 / 20 / 107 | 639 / 1,038 / 1,379 / 2,658 | 30 / 266 / 746 / 2,905 | 237 / 690 / 1,288 / 2,993 |
| proposal sent | 1 | 1 | 1 | 1,040 | 267 | 691 |
| proposal received | 69 / 96 / 130 / 2,057 | 69 / 95 / 131 / 2,074 | 77 / 100 / 135 / 234 | 1,268 / 1,473 / 1,766 / 2,995 | 421 / 615 / 969 / 2,921 | 1,002 / 1,238 / 1,462 / 2,986 |
| signed and synced | 75 / 102 / 133 / 1,123 | 87 / 127 / 153 / 2,081 | 86 / 119 / 141 / 179 | 1,389 / 1,678 / 2,021 / 2,980 | 493 / 800 / 1,192 / 2,852 | 1,193 / 1,384 / 1,790 / 2,935 |
| reported | 153 / 201 / 280 / 470 | 161 / 224 / 290 / 453 | 165 / 217 / 290 / 480 | 1,463 / 1,767 / 2,098 / 2,931 | 591 / 887 / 1,284 / 2,861 | 1,262 / 1,482 / 1,885 / 2,982 |
| certificate made | 209 | 228 | 225 | 1,775 | 897 | 1,485 |
| served by the leader | 229 | 248 | 243 | 1,792 | 920 | 1,540 |
| verified by the probe | 234 | 253 | 247 | 1,798 | 932 | 1,548 |
| held, and heard | 393 / 525 / 608 | 419 / 547 / 1,082 | 408 / 540 / 617 | 2,163 / 2,576 / 2,764 | 1,514 / 2,180 / 2,913 | 2,226 / 2,610 / 2,965 |

The uses of the time, from the leader's question until it had the answer, for the mean witness of the first 90%. The leader's rows are means for its protocol's thread.

| | computing | sending | disk | no core | others | distance | way out | way back | why the last 10% were last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `steady`: lodging | 0.4 | 0 | 4.2 | 1.7 | 0 | 103 | 18 | 22 | distance 94%, way back 4, a fault 2 |
| round | 0.7 | 0 | 5 | 1.4 | 0.3 | 101 | 12 | 21 | distance 93%, others 4, way back 3 |
| hold | 2.2 | 0 | 2.2 | 33 | 1 | 107 | 6.2 | 7.9 | distance 97% |
| the leader, until stamped | 44 | 8.5 | 1.1 | 9.8 | 244 | | | | |
| until certified | 39 | 8.4 | 1.4 | 10 | 151 | | | | |
| until served | 4.2 | 3.7 | 3.1 | 1.4 | 7.2 | | | | |
| `bursts`: lodging | 0.8 | 0 | 22 | 58 | 13 | 108 | 50 | 16 | distance 76%, no core 12, way out 10 |
| round | 0.8 | 0 | 6.7 | 21 | 0.2 | 105 | 28 | 22 | distance 77%, way back 8, way out 8, no core 7 |
| hold | 2.4 | 0 | 4.7 | 64 | 3.7 | 108 | 26 | 14 | distance 78%, no core 10, way out 7 |
| the leader, until stamped | 193 | 11 | 1.4 | 87 | 141 | | | | |
| until certified | 138 | 6.5 | 1.2 | 41 | 93 | | | | |
| until served | 12 | 0.7 | 1 | 4.2 | 4 | | | | |
| `harder/busy`: lodging | 1.2 | 0.2 | 11 | 138 | 0.6 | 118 | 154 | 12 | way out 46%, no core 39, distance 12 |
| round | 1.3 | 0.1 | 11 | 121 | 0.9 | 118 | 96 | 21 | no core 41%, way out 37, distance 13 |
| hold | 3.5 | 0 | 14 | 227 | 23 | 122 | 124 | 10 | no core 47%, way out 38, others 11 |
| the leader, until stamped | 486 | 30 | 1.6 | 144 | 31 | | | | |
| until certified | 461 | 27 | 7.3 | 112 | 11 | | | | |
| until served | 21 | 1.4 | 0.8 | 2.8 | 0.4 | | | | |

- **A quiet tick is within twice its limit, and a busy one is not.** The quiet one is 49 over: the certificate takes 32 more than the round trip, and its service and check 25.
- **In `harder/busy` the leader's thread and the witnesses' cores are both full.** The leader computes for three quarters of the round, and waits for others for 2%. A witness waits 121 for a core, and 11 for the disk.
  The way out takes 96, and the lab's switch was only 36 late at p99. We infer that most of the rest is the queue at the leader and at the relays.

## Earlier in that release

These are of `9b583e8c`: 2,000 processes on 32 virtual cores of an AMD EPYC, with the real root zone and `cities.csv`. Each is one run, and the host took 0% of each.

| scenario | wait: p50 / worst | limit | times the limit | machine busy | the switch late at p99 | CPU a statement: witness, leader |
| --- | --- | --- | --: | --: | --: | --- |
| `steady`, 30 s | 233 / 254 | 185 = 177 + 6 + 2 | 1.26 | 37% | 0.45 | 4.8, 182 |
| `bursts`, 72 s | 240 / 1,889 | 180 = 171 + 6 + 2 | 1.33 | 62% | **834** | 7.9, 379 |
| `harder/busy`, 25 s | 2,049 / 3,711; **4 late** | 182 = 172 + 8 + 2 | 11 | 91% | **689** | 11.1, 793 |

That is the worst of four runs of `harder/busy` at about that commit. [The three without timelines](what-0.8.0-costs.md#harderbusy-25-s) had a p50 of 406 to 942.

### The end of each phase

As half / threshold / 90% / last, after the tick. The hold has no threshold. `steady` pauses two witnesses now and then, and they are its last.

| | `steady` | its slowest tick | `bursts` | its slowest tick | `harder/busy` | its slowest tick |
| --- | --- | --- | --- | --- | --- | --- |
| draft sent | −307 | −313 | −369 | −396 | −390 | −383 |
| draft received | −232 / −199 / −168 / 2,017 | −234 / −202 / −170 / 2,018 | −272 / −221 / −163 / −65 | −56 / 256 / 649 / 2,809 | −30 / 360 / 1,057 / 2,876 | 172 / 1,107 / 2,313 / 3,685 |
| draft kept | −230 / −196 / −165 / 2,019 | −233 / −201 / −169 / 2,019 | −196 / −149 / −118 / −64 | 175 / 578 / 1,024 / 2,809 | 80 / 564 / 1,379 / 2,984 | 445 / 1,995 / 2,882 / 3,704 |
| kept, and heard | −150 / −80 / −19 / 2,136 | −155 / −85 / −23 / 2,135 | −134 / −50 / 6 / 86 | 243 / 667 / 1,109 / 2,820 | 146 / 617 / 1,423 / 2,988 | 525 / 2,064 / 2,897 / 3,702 |
| proposal sent | 1 | 1 | 1 | 671 | 623 | 2,065 |
| proposal received | 69 / 96 / 129 / 2,049 | 68 / 95 / 128 / 2,042 | 76 / 100 / 136 / 302 | 1,074 / 1,422 / 1,755 / 2,911 | 1,066 / 1,488 / 1,988 / 2,977 | 2,382 / 2,960 / 3,169 / 3,700 |
| signed and synced | 73 / 101 / 132 / 1,064 | 88 / 121 / 140 / 2,037 | 82 / 110 / 139 / 192 | 1,355 / 1,777 / 2,239 / 3,000 | 1,195 / 1,910 / 2,171 / 2,990 | 2,767 / 3,571 / 3,438 / 3,699 |
| reported | 150 / 199 / 276 / 471 | 165 / 220 / 282 / 485 | 161 / 205 / 286 / 490 | 1,430 / 1,856 / 2,280 / 2,988 | 1,253 / 1,995 / 2,222 / 2,994 | 2,835 / 3,654 / 3,478 / 3,708 |
| certificate made | 207 | 229 | 214 | 1,861 | 2,002 | 3,661 |
| served by the leader | 228 | 251 | 234 | 1,881 | 2,043 | 3,696 |
| verified by the probe | 233 | 254 | 240 | 1,889 | 2,049 | 3,711 |
| held, and heard | 389 / 520 / 605 | 390 / 543 / 741 | 396 / 528 / 604 | 2,174 / 2,692 / 2,961 | 2,412 / 2,870 / 2,988 | |

### The uses of the time

From the leader's question until it had the answer, for the mean witness. The leader's rows are means for its protocol's thread.

| | computing | sending | disk | no core | others | distance | way out | way back | why the last 10% were last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `steady`: lodging, first 90% | 0.4 | 0 | 4.1 | 1.7 | 0 | 103 | 18 | 22 | distance 94%, way back 3, a fault 2 |
| round, first 90% | 0.7 | 0 | 3.6 | 1.4 | 0.3 | 100 | 12 | 21 | distance 93%, way back 4, others 3 |
| round, deciding | 0.7 | 0 | 5 | 1.5 | 0.4 | 160 | 12 | 16 | |
| hold, first 90% | 2.2 | 0 | 2.4 | 32 | 1 | 107 | 6.3 | 8.2 | distance 97% |
| the leader, until stamped | 43 | 9.8 | 1.3 | 11 | 243 | | | | |
| until certified | 37 | 9.4 | 0.9 | 8.7 | 152 | | | | |
| until served | 4 | 3.8 | 2.5 | 1.6 | 8.5 | | | | |
| `bursts`: lodging, first 90% | 0.8 | 0.1 | 17 | 58 | 11 | 108 | 48 | 18 | distance 77%, no core 12, way out 10 |
| round, first 90% | 0.8 | 0 | 6.1 | 18 | 0.1 | 105 | 28 | 21 | distance 78%, way out 9, way back 7, no core 6 |
| round, first 90%, slowest tick | 3.5 | 0.2 | 4 | 330 | 1.1 | 122 | 240 | 15 | |
| hold, first 90% | 2.4 | 0 | 5.9 | 58 | 4.1 | 109 | 32 | 14 | distance 78%, no core 9, way out 9 |
| the leader, until stamped | 189 | 15 | 1.8 | 79 | 154 | | | | |
| until certified | 132 | 8 | 1.3 | 36 | 98 | | | | |
| until certified, slowest tick | 705 | 37 | 14 | 374 | 61 | | | | |
| until served | 15 | 1.1 | 2.7 | 4.6 | 5.5 | | | | |
| `harder/busy`: lodging, first 90% | 1.5 | 0.3 | 17 | 182 | 0.9 | 117 | 271 | 18 | way out 61%, no core 29, distance 7 |
| round, first 90% | 1.7 | 0.2 | 13 | 145 | 0.9 | 116 | 186 | 26 | way out 54%, no core 30, distance 10 |
| hold, first 90% | 3.2 | 0 | 19 | 167 | 15 | 114 | 91 | 9.5 | no core 45%, way out 38, others 9 |
| the leader, until stamped | 918 | 66 | 0.2 | 98 | 20 | | | | |
| until certified | 874 | 54 | 4.5 | 76 | 6.6 | | | | |
| until served | 82 | 5.6 | 3.3 | 13 | 0.1 | | | | |

### What stands in the way

- **A quiet tick is 48 over its limit.** The lodging ends before the tick, and the hold after the service. The certificate takes 30 more than the round trip, and its service and check 26, of which the limit allows 8.
- **A busy witness no longer waits for the disk:** 13 to 19 in a phase, where it was 159 to 241. It waits for a core, since 2,000 share 32.
- **In a late tick the leader's thread is full.** It computes for 86% of the round, and waits for others for under 1%. [Most of what it sends](a-stream-that-fills-its-links.md#harderbusy-with-2000-processes-still-overloaded) then repeats its questions directly, which loads the witnesses further.
  The lab's switch fell behind as well, so this run cannot say how much of the way out is the leader's.

## The first tables

They are of `778bb433` with these instruments: 2,000 processes on 32 virtual cores of an AMD EPYC, with the real root zone and `cities.csv`. Each is one run.

| scenario | wait: p50 / p99 / worst | limit | times the limit | machine busy, stolen | the switch late at p99 | CPU a statement: witness, leader |
| --- | --- | --- | --: | --- | --: | --- |
| `steady`, 100 s, **on a starved host** | 3,074 / 4,986 / 5,978; 53 late | 182 = 172 + 8 + 2 | 17 | 75%, **25%** | 14 | 7.5, 529 |
| `failover`, 120 s | 447 / 1,283 / 1,486 | 240 = 231 + 6 + 2 | 1.9 | 40%, 2% | 1.1 | 4.9, 178 |
| `harder/busy`, 45 s | 2,330 / 5,667 / 5,667; 18 late | 183 = 174 + 6 + 2 | 13 | 79%, 3% | 48 | 10, 849 |

[Separate machines](the-target-on-separate-machines.md) have a table too.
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
