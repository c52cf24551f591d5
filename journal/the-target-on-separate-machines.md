# The target on separate machines

These questions were written down before any machine was borrowed. [A later build](#played-again) did better, and [the release](release-0-8-on-separate-machines.md) was played once more.

| | question | why one machine cannot answer it |
| --- | --- | --- |
| 1 | With a share of a core and a disk of their own, do 2,000 witnesses hold p99 1 s and worst 2 s at 1,000 changes a second, with liars, a handover, and the leader killed at the peak? Where does the time go? | At 300 changes a second [its one disk and its cores are full](where-the-time-goes-by-phase.md), and a witness waits 300 ms for them |
| 2 | At what rate of changes does it break, and what breaks first? | The same |

**The least that can answer them** is 500 cores for the witnesses. With four on a core [an earlier build was on time](on-separate-machines.md#3-many-addresses), and with eight it was not.
A rehearsal on a few machines tries the scripts first.

## The answers

1. **No.** With liars and two fail-overs the wait was 419 / 1,159 / 1,304 ms as p50 / p99 / worst, or 2.2 times the limit. The two ticks over 1 s were the two at which the leader was killed, and a change's p99 was 4.0 s.
   The handover came too late for that run. In [one of its own](#the-handover), **8 ticks of 90 were late, and the worst took 4.9 s.**
2. **It carries about 1,900 changes a second.** Beyond that changes queue, and ticks stay on time: none took over 1,015 ms with 6,000 a second offered.

Each figure is from one run of `2eddf03b` on the root zone. All times are milliseconds, and [the lab's guide](../lab/README.md#where-the-time-goes) defines the rows.

## The machines

The witnesses had 250 virtual machines of two cores, so eight shared two cores and a disk. The three replicas and the client had eight cores each, and stood together. More machines were not asked for.
The regions and round trips were those of [an earlier run](real-machines-again.md#the-machines), with 30, 25, 25, 8, 6 and 6% of the witnesses, 1% loss each way, no jitter, no caps and no NAT. All clocks were set by the client's.
Packets of 1,500 bytes passed through tunnels that use the machines' cores, and processors may differ by a factor of two. The median machine had 5 to 13% of its time stolen, and the worst 54 to 70%.

In all runs 100 witnesses were dead. In `target` the 350 nearest lied from 30 s on, for 26 s each by `bad_signature`, `swallow`, `false_signers` and `stall`. The leader was killed at 45.1 and 135.1 s.

| run | wait | limit | late | a change: p50, p99 | CPU a statement: witness, busiest replica | KiB sent: the same |
| --- | --- | --- | --- | --- | --- | --- |
| `target`, 150 s | 419 / 1,159 / 1,304 | 190 = 188 + 0 + 2 | 0 | 2,353, 4,029 | 33, 674 | 332, 8,161 |
| `limit`, 125 s | 402 / 960 / 1,015 | 183 = 181 + 0 + 2 | 0 | see below | 45, 982 | 563, 13,538 |
| `handover`, 90 s | 536 / **4,879** / 4,879 | 190 | **8** | 8,575, 25,331 | 32, 1,172 | 306, 12,098 |

The lab found no violation but those late ticks. The independent check did not end in the time that it was given, so it has judged none of these runs. One witness that had no fault was left out of 9 full certificates in a row in `target`, and of 23 in `limit`. We did not find out why.

## Where the time goes in `target`

As half / threshold / 90% / last, after the tick.

| | the typical tick | the quicker of the two fail-overs |
| --- | --- | --- |
| draft sent | −260 | −284 |
| draft received | −150 / −119 / −94 / 187 | −199 / −165 / −142 / −79 |
| draft kept | −143 / −111 / −81 / 303 | −192 / −160 / −134 / −77 |
| kept, and heard | −43 / 18 / 72 / 701 | |
| proposal sent | 20 | 3, and by the new leader 515 |
| proposal received | 102 / 126 / 149 / 397 | 78 / 107 / 120 / 187 |
| signed and synced | 130 / 153 / 191 / 650 | 110 / 134 / 166 / 332 |
| reported | 228 / 283 / 332 / 770 | 826 / 847 / 886 / 1,172 |
| certificate made | 316 | 877 |
| served by the leader | 344 | 921 |
| verified by the probe | 419 | 1,159 |
| held, and heard (half / 90% / last) | 481 / 616 / 945 | 1,095 / 1,394 / 1,515 |

| mean, question to answer | computing | sending | disk | no core | others | distance | way out | way back | why last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| lodging, first 90% | 1.8 | 0 | 2.4 | 3.4 | 0.8 | 111 | 41 | 41 | |
| last 10% | 2.9 | 0.1 | 7.4 | 17 | 9.2 | 193 | 67 | 212 | distance 63%, a fault 18, way out 6, way back 5 |
| round, first 90% | 8.5 | 0.1 | 1.9 | 18 | 2.6 | 111 | 20 | 27 | |
| deciding | 8.6 | 0 | 2.1 | 20 | 3.0 | 170 | 19 | 28 | |
| last 10% | 11 | 0 | 6.2 | 45 | 9.2 | 223 | 29 | 54 | distance 73%, no core 13, a fault 4 |
| the leader, until stamped | 170 | 32 | 3.6 | 15 | 55 | | | | |
| until certified | 217 | 46 | 3.3 | 11 | 26 | | | | |
| until served | 17 | 9.1 | 0.1 | 0.1 | 0 | | | | |

The leader's computing is that of all its threads, which also serve the clients, so its protocol's thread waited more than the table shows.

**Of the 229 over the limit,** the lodging takes 20, the round 75 beyond its distance, the certificate 33, serving it 28, and the client 75. The client fetches 400 KB of changes, beside 20 followers and the submitter.
A witness's disk takes 2, where the one machine's took 181. **In a fail-over,** 400 are the silence before a standby asks for the lead, and 360 to 570 a second round, since the pieces went to the dead leader.

## The limit

The rate rose every 25 s. There were four followers, and no liars.

| offered a second | published | a tick: p50, worst | a change: p50, p99, s | busy: the leader's machine, the median witnesses' |
| --: | --: | --- | --- | --- |
| 1,000 | 939, from a standing start | 524, 867 | 1.6, 3.6 | 31%, 39% |
| 2,000 | 1,719 | 402, 813 | 2.7, 12 | 47%, 50% |
| 3,000 | 1,887 | 346, 605 | 11, 30 | 25%, 52% |
| 4,000 | 1,987 | 367, 960 | 33, not by the end | 31%, 51% |
| 6,000 | 1,858 | 487, 1,015 | not by the end | 45%, 56% |

**What breaks first is a change's wait.** The leader tells about 2,000 submissions a second to wait. That is at two thirds of the stream's 1.1 MB a second, with no machine's cores full but the slowest witnesses'.
We did not find which bound holds it there. With 24 witnesses, the rehearsal of an earlier commit published 3,500 a second. The slowest ticks were served by 414, and the client took the rest.

## The handover

**2,000 approvals within 24 s choke the replicas.** In `target` the roster was proposed at 65 s, and `halden roster approve` was started 83 times a second, with one more try after a failure.
The leader had 187 approvals at 75 s, 682 at 85, 981 at 95 and 1,181 at 135. The rest came after the leader's death, and the roster took office at 157 s, when the load had ended. 538 commands failed twice, most in `GET /handover`.
From the code we infer this: a replica answers 50 of those a second, a client that waits asks all three, and it gives each attempt 5 s. Once the queue is longer than that, most turns go to callers who are about to leave.

**So we played a handover with slower approvals, and it failed.** The load and the first two lies were those of `target`, and the leader was not killed. The roster was proposed at 0 s, and approvals came 28 times a second from 4 s on.
No command failed, and the roster took office at 63.8 s. Ticks were late at two times.

| ticks | waits | what happened |
| --- | --- | --- |
| 24 to 28, and 31 | 3,634 to 4,879 | It began at 23 s, before any liar, and lasted until 37. The leader was the queue: in the worst tick it never waited, and spent 886 of 3,475 in sending. Lodging took 2,487. A witness had the draft 920 later than the distance explains, and its answer was read 529 late. The witnesses took 7 for it |
| 63 and 64 | 4,590 and 3,590 | The handover itself. Statements came out, one of them 1.4 s after its tick, but these two markers were only in the third after the handover. Changes were still queued from the first trouble |

We do not know what set off the first. The leader's CPU time was three quarters more than the busiest replica's in `target`, which led for only 90 s of 150. We kept neither its profile nor how much of its machine's time was stolen.
So a slow machine, the approvals and the proposed roster's transport all remain possible. A fourth run, of `steady`, was given up for this one.

## What stands in the way

| | the measurement |
| --- | --- |
| A leader that falls behind stays behind for seconds | its rows in the slow ticks have no waiting, here and [on one machine](where-the-time-goes-by-phase.md) |
| A fail-over takes over 1 s at this load | 400 of silence, a second round, and 120 to 240 for the client |
| The rate of changes ends at 1,900 a second | [the limit](#the-limit) |

## Played again

These questions too were written down before the machines were borrowed. Since the runs above, [the handover](a-handover-in-a-rush.md), the fail-over and the stream have changed.

| | question | why one machine cannot answer it |
| --- | --- | --- |
| 1 | Does the first question now hold in one run: 1,000 changes a second, liars, 2,000 approvals within 24 s, the handover, and the leader killed twice? If a tick is slow, what is the leader doing? | Its disk and cores are full at a third of that load. The simulator does not charge the leader for its own logic, nor for its clients |
| 2 | How near the limit is a quiet zone, when each witness has a disk and a share of a core? | There the witnesses wait for each other |
| 3 | Has the highest rate of changes moved from 1,900 a second? | With few witnesses it was 3,500 already |

They take the same 250 machines of two cores, since with half as many an earlier build was late. The scripts were rehearsed in network namespaces.

### The answers again

Each figure is from one run of `120994c44`, with the machines and the scenarios above. The three runs took 125 core-hours.

1. **Yes for the ticks, narrowly:** 276 / 957 / 1,343, or 1.45 times the limit. One tick of 150 took over 1 s. A change's p99 was 3.17 s, which misses its 3 s.
2. **237 / 280 / 280,** or 1.29 times the limit. A change's p99 was 1,550.
3. **About 3,000 a second, but ticks now pay for an overload.**

| run | wait | before | late | a change: p50, p99 | CPU a statement: witness, busiest replica | KiB sent: the same |
| --- | --- | --- | --- | --- | --- | --- |
| `target`, 150 s | 276 / 957 / 1,343 | 419 / 1,159 / 1,304, without its handover | 0 | 1,723, 3,168 | 31, 504 | 312, 6,949 |
| `steady`, 60 s | 237 / 280 / 280 | | 0 | 982, 1,550 | 5.7, 273 | 5.1, 938 |
| `limit`, 125 s | 406 / 3,776 / 4,776 | 402 / 960 / 1,015 | **3** | see below | 56, 1,141 | 747, 20,137 |

The machines were not the same ones as before. The median witnesses' machine had 1 to 8% of its time stolen in `target`, and the worst up to 65%.

**The checks.** The lab and the independent check found nothing in `steady`. In `target` both found that the certificate of statement 221 lists witnesses whose audit logs lack it, 533 in all, and nothing else.
That statement came 14 s after the run, in the second in which our script packed those logs. The script should have waited for the client to end.

### `target` again

| ms after the typical tick | before | now |
| --- | --: | --: |
| a threshold keep the draft, and the leader has heard | 18 | −43 |
| proposal sent | 20 | 1 |
| a threshold have signed | 153 | 109 |
| certificate made | 316 | 240 |
| served | 344 | 249 |
| verified by the probe | 419 | 276 |

| ticks | waits | what happened |
| --- | --- | --- |
| 45 and 46; 135 and 136 | 340 and 335; 414 and 564 | The leader was killed. Its successor led after 160 ms |
| 89 and 90 | 500 and 658 | The handover, and the statement after it. The claim from the new roster took 590 ms |
| 93 | 957 | Served at 396, and the client took the rest. Late approvers were then fetching the new roster whole, which is our guess at the cause |
| 144 and 148 | 789 and 1,343 | The third leader's machine had half of its time stolen. At 148 the marker missed its statement, and the next one's round took 264. The leader's profile has no hot spot: its protocol's thread used a third of a core |

**Approvals.** All 2,000 commands began within 24 s, and took 4.2 s at the median and 9.2 at worst. The roster took office 3.4 s after the 1,400th began.
25 met the handover itself, and failed with "no roster is proposed". The command now says that the roster has taken office.

### The limit again

| offered a second | published | a tick: p50, worst | a change: p50, p99, s | busy, and of that stolen: the first leader's machine; the median witnesses' | packets that witnesses' sockets dropped |
| --: | --: | --- | --- | --- | --: |
| 1,000 | 927, from a standing start | 252, 302 | 1.5, 2.7 | 25%, 8%; 36%, 7% | 0 |
| 2,000 | 1,927 | 284, 554 | 1.5, 2.1 | 35%, 14%; 53%, 5% | 0 |
| 3,000 | 2,551 | 563, 1,732 | 3.2, 10 | 68%, 42%; 69%, 12% | 0 |
| 4,000 | 3,066 | 675, 2,503 | 8.4, 15 | 55%, 22%; 83%, 16% | 321,000 |
| 6,000 | 2,459 | 1,239, 4,776 | not by the end | 65%, 37%; 66%, 14% | 597,000 |

**This is worse than before for the ticks.** The idle half second that held the stream at 1,900 a second also kept the witnesses' cores free. Now the stream grows until they are full, and backs off only when a round takes 1,250 ms.
The three late ticks were at 119 to 122 s, when 43 to 69% of the leader's machine was stolen. It resigned as too slow at 122.5 s, and its successor had served the late statements 1.3 s later. So one run cannot tell the rate's share from the machine's.
[To cut nothing for a rush](a-rest-after-a-slow-rush.patch) for ten statements after one of 550 ms did not help in the simulator. With 128 witnesses on 6 cores and 4,000 changes a second, p50 and worst went from 654 and 2,020 to 544 and 2,381, in one run each.
One witness with no fault was left out of 53 full certificates in a row.

The lab also reported more than 20 changes as taken and never published. The three that we looked up had been queued as that leader resigned. About 2,000 were, and had no receipt when the clients stopped 5 s later.
No leader inherits a queue, so their senders must repeat them. The independent check did not judge this run.
