# Release 0.8.0 on separate machines

These questions were written down before any machine was borrowed.

| | question | why one machine cannot answer it | the least that can |
| --- | --- | --- | --- |
| 1 | Is anything confirmed lost, or does the log stall, under real power cuts during a load and a re-signing of millions of names? [Last time](on-separate-machines.md#1-power-cuts) 116 ticks of 124 were late, and the tick now syncs less | A kill keeps the page cache, so it loses no unsynced write | three replicas, twelve machines of witnesses, and one for the signer and the client |
| 2 | With 2,000 witnesses, are ticks on time while 3,000 and 6,000 changes a second are offered? [Last time](the-target-on-separate-machines.md#the-limit-again) 3 of 25 were late. Do the target and a quiet zone still hold, more than once? | Its disk and cores are full at 300 changes a second | the same 250 machines of two cores, since with half as many an earlier build was late |

## The answers

1. **Nothing confirmed was lost in 29 cuts, and the log never stalled.** It published again 0.8 to 4.3 s after the machines came back. The run that had 116 late ticks of 124 now has **2 of 71.**
2. **No tick of 250 was late in two overloads,** and the worst took 2.4 s. **The target missed its aims in both runs:** p99 was 2.1 and 1.5 s against 1 s, and the worst 2.4 and 2.6 s against 2 s. No tick was late there either.

All machines were virtual, and their processors may differ by a factor of two. Packets of 1,500 bytes passed through tunnels that use the machines' cores. The seven runs took 239 core-hours, and none was repeated or left out.

## Power cuts

The build was `8f2348b7`, which lacks the fix for overloads. The replicas and the client had eight cores each, and twelve machines of witnesses two. Those were 24, 107 and 181 ms from the replicas, with 1% loss.
A cut drops all that was not synced, and no witness had a mirror. The victims of one cut died within 0.25 s of each other.

### Two million names

Knot signed two million delegations with NSEC3, as the hidden primary. The load was one batch of 530 MB, and the re-signing one of 301 MB. The log had twelve witnesses, and a threshold of nine.
A script sent two to five small changes a second straight to the replicas, and repeated each until it had a receipt. During the re-signing it also sent Knot 182 updates. The run took 36 minutes, and the victims were down for 2.5 to 4.4 s.

| victims | cuts before the load | in the load | in the re-signing | the log |
| --- | --: | --: | --: | --- |
| one replica, three times the leader | 1 | 1 | 2 | went on; the worst wait was 0.8 s |
| three witnesses | 1 | 2 | 1 | went on; 0.8 s |
| four or five witnesses | 1 | | 1 | was back 0.8 to 1.1 s after the restart |
| all replicas | 1 | 1 | 1 | 1.3 to 1.4 s |
| all 15 nodes | 2 | 1 | 2 | 1.2 to 3.9 s |

Four cuts came while the witnesses had 55 to 98% of a batch. One took all nodes a fraction of a second after the re-signing was served. All replicas were cut again 42 s later.

A script that shares no code with Halden then checked the record. It read the first 1,850 statements, which hold all the changes, from every node. Three witnesses did not yet have one of them.

| promise | found |
| --- | --- |
| a confirmed change is published once | All 4,672 changes were confirmed. Each id is in the payloads once, in the statement that its receipt names |
| one statement for a number | All nodes gave the same statements. The 2,447 certificates that the client saw have one root for each number, which is that of the log. `halden verify` accepts them all, and no node had evidence |
| a witness signs one statement for a number | So it is in all 25,197 lines of the audit logs, which the cuts did not reach. Every signer of a certificate has its line |
| a replica's head never goes back | None did |
| the zone is the signer's | A replica's and a witness's export both equal Knot's AXFR, in all 8,800,933 records |

**Of 2,149 ticks, 127 were late. Of the 2,088 with a replica and a threshold up, 107 were.** Here a tick's wait ends when the client has any certificate that is stamped as late, and its median was 310 ms.
One of the 107 is the first tick after a restart of all nodes, with 3.3 s. The other 106, of up to 14 s, fell in the 140 s after another such restart, **when our script starved its own machine.**
It kept each change's first `Halden-Sent`, so the restarted replicas rightly answered 503 for ever, and 600 threads kept asking. We mended the script, and all those changes were confirmed.
The certificates of that time were stamped a second apart, so the log was running. But the record cannot show when they were served.

What took long:

- The load was published 429 s after Knot had signed it, and the re-signing 503 s after Knot was told to. A replica that restarts transfers the whole zone again, and a new leader sends the batch again.
- A small change that came behind a batch waited for it, up to 239 s. The small changes also made a version's difference stale, so the gate refused it twice before it held them back.
- The three witnesses that were cut with 98% of the re-signing missed about 100 statements, and each stalled for 15 s as it came back. The log had no witness to spare meanwhile.

### The run that failed last time

This is [`re-signed-under-cuts`](../checker/scenarios/re-signed-under-cuts.json): 150,000 signed names that are signed anew every 45 s, 36 witnesses, disks of 40 MiB/s, and 11 cuts of 5 s in 175 s.
The replicas had two cores last time, and eight now. Where the scenario has the leader, we cut the first replica. So the gain is not the code's alone.

| | last time | now |
| --- | --- | --- |
| late, of the covered ticks | 116 of 124 | **2** of 71 |
| wait: p50, worst, ms | 140,895, never | 412, 4,350 |
| the four re-signings | none came out between the cuts | 13, 27 and 16 s. The fourth was not out after 33 s, when the run ended |

The lab and the independent check both found those two ticks, and nothing else, in 2,564 acknowledged changes. Another 1,121 had no receipt at the end.
The two followed a cut of all replicas just as a re-signing was due. The first leader was still catching up and passed the lead on, and the second served that batch 4 s after the restart.
Statements then came every second, but the next five lacked all but one of the waiting markers. **We did not find out why.**

## 2,000 witnesses

The build was `10e20eb9`, which has [the fix for overloads](an-overload-waits.md). The machines' sizes, the regions and the scenarios are [those of last time](the-target-on-separate-machines.md#the-machines), with scripts that were written anew. The new roster dropped one witness.

**The clocks drifted.** They were set by the client's before the first run. After the last, the replicas' were 18 to 44 ms ahead, which makes a wait look shorter.
We added the leader's drift to each wait, taking it to be even. The uncorrected figures stand beside them. All times are milliseconds.

| run | wait: p50 / p99 / worst | uncorrected | over 1 s, late | a change: p50, p99 | CPU a statement: witness, busiest replica | the leader's time stolen, by 25 s |
| --- | --- | --- | --- | --- | --- | --- |
| `steady`, 60 s | 258 / 423 / 423 | 215 / 380 / 380 | 0, 0 | 958, 1,645 | 5.6, 284 | 14 to 43% |
| `target`, first, 150 s | 331 / **2,133** / **2,377** | 306 / 2,109 / 2,353 | 17, 0 | 2,243, **9,274** | 33, 666 | 2 to 51% |
| `target`, second | 280 / **1,519** / **2,606** | 261 / 1,504 / 2,591 | 2, 0 | 1,751, **3,602** | 31, 525 | 3 to 14% |
| `limit`, first, 125 s | 359 / 1,518 / 1,650 | 352 / 1,511 / 1,642 | 4, 0 | see below | 63, 1,347 | 8 to 26% |
| `limit`, second | 299 / 2,326 / 2,368 | 292 / 2,318 / 2,360 | 3, 0 | see below | 59, 766 | 3 to 18% |

The median witnesses' machine had 2 to 17% of its time stolen, and the worst up to 66%. No node crashed.
The lab found no violation. The independent check found none in `steady` and `target`. **In the overloads it found 25 and 29 times that a witness which had signed was left out of four full certificates in a row.**
By the lab's count, one witness with no fault was left out of 92 in a row.

### The target

[The one run of last time](the-target-on-separate-machines.md#the-answers-again) had 276 / 957 / 1,343, so it was the best of three.

- **The fail-overs are not the slow ticks.** The eight ticks around the four kills took 339 to 642.
- **The handover is, in both runs.** It came at 91 s, 5 s after the 1,400th approval began. Ticks 92 to 94 took up to 2.1 s in the first run, and 2.6 s in the second.
  In the second the marker of tick 94 missed two statements that were served 245 and 319 after their ticks. We did not find out what held it.
- **A leader with half its time stolen misses 1 s.** The first run's other 14 slow ticks came between 31 and 69 s, when both leaders had that. Most of their markers missed one statement. Changes queued, and the proposal of the roster took 15 s, against 3 s in the second run.

No approval failed. They took 5.1 and 4.7 s at the median, and 9.2 s at worst.

### The overload

The rate rose every 25 s. Each cell has the first run, and then the second.

| offered a second | published | a tick: p50 | worst | a change's p99, s | the median witnesses' machine was busy | packets that witnesses' sockets dropped, in thousands |
| --: | --- | --- | --- | --- | --- | --- |
| 1,000 | 932, 932, from a standing start | 296, 248 | 590, 380 | 2.7, 2.7 | 37, 32% | 0, 0 |
| 2,000 | 1,901, 1,900 | 335, 291 | 718, 574 | 2.5, 2.4 | 57, 56% | 0, 13 |
| 3,000 | 2,944, 2,966 | 353, 290 | 633, 424 | 3.9, 2.8 | 81, 73% | 478, 237 |
| 4,000 | 2,769, 3,088 | 425, 371 | 1,518, 2,368 | 18, 14 | 77, 82% | 2,073, 836 |
| 6,000 | 2,776, 2,582 | 409, 340 | 1,650, 2,326 | not by the end | 82, 72% | 1,757, 1,333 |

Last time 6,000 gave 1,239 and 4,776, and 3,000 already queued. That leader had 37 to 42% of its time stolen at those rates, so these runs do not separate the fix from the machines.

**The witnesses' machines are the limit.** A tenth of them were at least 94% busy from 4,000 on. In the first run, 8 s of profile at 6,000 show the leader on 1.8 of its 8 cores, a fifth of that in system calls, and no other hot spot.
No statement took the leader over 825 from its tick. Every wait over 1 s is a marker that missed one statement, or two. **A third would make the tick late,** so the margin is one statement.

### Where the time goes

The limit is the round trip to a threshold, and 2 ms of work. [The lab's guide](../lab/README.md#where-the-time-goes) defines the rows. These times are by the leader's clock, which the drift does not touch, except in the last row.

| ms after the typical tick: half / 90% / last | `steady` | `target`, second | `target`, first |
| --- | --- | --- | --- |
| draft sent | −313 | −271 | −299 |
| draft kept, and heard | −138 / −50 / 2,166 | −109 / −8 / 306 | −112 / −6 / 467 |
| proposal sent | 1 | 1 | 2 |
| proposal received | 86 / 126 / 2,074 | 77 / 119 / 237 | 90 / 130 / 401 |
| signed and synced | 90 / 133 / 2,057 | 81 / 124 / 254 | 94 / 138 / 380 |
| reported | 179 / 270 / 501 | 170 / 259 / 471 | 196 / 283 / 590 |
| certificate made | 240 | 242 | 269 |
| served by the leader | 253 | 250 | 291 |
| **verified by the client, and the limit** | **258, or 1.4 times 183** | **280, or 1.5 times 190** | **331, or 1.7 times 190** |

The last witnesses of `steady` are those that the scenario pauses.

| mean of the round, question to answer | computing | sending | disk | no core | others | distance | way out | way back | why last |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --- |
| `steady`, first 90% | 0.9 | 0 | 1.6 | 2.1 | 0.1 | 106 | 20 | 25 | |
| last 10% | 1.0 | 0 | 2.8 | 3.3 | 11 | 243 | 27 | 39 | distance 91%, others 6 |
| `target`, second, first 90% | 1.1 | 0 | 1.3 | 2.6 | 0.2 | 109 | 16 | 23 | |
| last 10% | 1.6 | 0 | 3.8 | 8.2 | 1.1 | 241 | 22 | 35 | distance 93%, a fault 2 |
| `limit`, first, first 90% | 1.3 | 0.1 | 1.4 | 7.2 | 0.1 | 108 | 32 | 32 | |
| last 10% | 4.0 | 1.0 | 4.0 | 73 | 3.6 | 218 | 62 | 55 | distance 68%, no core 16, way out 10 |
| the leader until certified: `steady` | 64 | 17 | 5.7 | 24 | 134 | | | | |
| `target`, second | 156 | 8.3 | 2.5 | 8.6 | 75 | | | | |
| `limit`, first | 236 | 19 | 0.4 | 8.0 | 8.6 | | | | |

The leader's computing is that of all its threads.

## What stands in the way

| | the measurement |
| --- | --- |
| A typical tick is distance, and the relays' detours | a witness spends 5 ms of a round of 153 |
| A change that misses its statement costs a whole second | the slowest ticks of all four busy runs, and the two late ones after a power cut |
| The ticks after a handover at 1,000 changes a second | 2.1 and 2.6 s |
| Eight witnesses on two cores carry 3,000 changes a second | their machines are then three quarters full, and drop packets |
