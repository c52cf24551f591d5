# The target on separate machines

These questions were written down before any machine was borrowed.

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
