# One consensus on separate machines

No release with one consensus, or with the zone on disk, had run on machines of its own. These questions were written down before any was borrowed.

| | question | why one machine cannot answer it | the least that can |
| --- | --- | --- | --- |
| 1 | Do the authority and the store survive real power cuts, under load and during a large batch, and with slow and full disks, wrong clocks and one-way cuts? | A kill keeps the page cache, and all processes share one clock and one disk | three replicas, nine machines of witnesses, and a client |
| 2 | Does a witness with one core, 1 GiB and 50 Mbit/s carry the largest signed zone, and does the simulator speak for it? | The witnesses' copies do not fit in its memory or on its disk, and they would share its cores | one machine for each witness of a few of the stream's groups |
| 3 | Does the leader keep its times when it talks to up to 1,000 addresses? | 2,000 processes starve on 32 cores (F84, F550), and loopback has one address and no queue | 2,000 witnesses on machines of one core, in steps, until a step shows a fault or teaches nothing |

Waits are p50 / p99 / worst, in ms. Each figure is from one run, on virtual machines whose processors may differ by a factor of two, and whose packets of 1,500 bytes pass through tunnels that use their cores.
Every run that ended was checked by the lab and by [the independent check](../checker/README.md). Its recorder made no changes to a signed zone, and took no part in `tld`. [The guide](../docs/real-machines.md) has the short version.

## 1. Power cuts

Three replicas and nine machines of four witnesses had two cores each, and the client four. The witnesses were 24, 107 and 181 ms from the replicas, with 1% loss. One able replica had to be enough. A cut drops all that was not synced, and no witness had a mirror.

- **Cuts:** 400,000 names, and so a zone on disk; 200 changes a second; a batch of 10 MB every 15 s. In 215 s came 27 cuts, drawn from one seed: 10 of one replica, 7 of all three, 4 of those with a third of the witnesses, 2 of a third alone, and 4 of one machine of witnesses.
- **Ills:** the same zone, with a batch every 40 s. In turn came a disk of 20 operations a second, a full disk under the leader and under four witnesses, the leader's clock at +60 s and -30 s, four witnesses' at -1 h, four one-way cuts, and full disks under all replicas. Three of those ended in a power cut.
- **Signed:** 150,000 signed names, re-signed every 45 s, on disks of 40 MiB/s, with 11 cuts in 175 s.

| run | commit | covered, late | wait | and |
| --- | --- | --- | --- | --- |
| cuts | `71befefc` | 138, **74** | 3,539 / never | [F1700](bugs/F1700-a-stale-batch-deposes-every-leader.md): 10 of 16 batches were not published, and the lead still changed every 3 s when the load had ended |
| ills | `71befefc` | 248, **10** | 326 / 4,065 / 4,214 | F1700 with a single batch. Two statements lacked a full certificate in time |
| cuts | `71befefc` | | | begun by mistake after a failed build, and stopped after 45 s. Its profile proved the cause |
| cuts | with F1700 fixed | 138, **56** | 1,555 / never | 9 batches were left at the end, and all came out within 100 s of it |
| signed | with F1700 fixed | 124, **116** | 140,895 / never | no re-signing got through between two cuts. The first came out 30 s after the end |
| ills | `84dcfe0d` | 248, **14** | 315 / 5,198 / 5,405 | 11 of those were fail-overs with a batch waiting ([F1701](bugs/F1701-an-inherited-batch-holds-up-every-change.md)), and 3 came as a batch met a standby's slow disk |

**No run lost a confirmed change or a published statement, or gave a wrong answer,** in about 197,000 changes that were taken. No node crashed, and no honest witness signed twice.
In both whole runs of "cuts" the checks call changes lost that had only an early receipt, and waited behind the batches when the record ended. After the second we asked for all 3,858 of those, and each had been published. After the first we did not ask.
The recorder also found its own changes held up for 20 s in three runs, and a few witnesses left out of four full certificates in a row in two.

We first blamed F1700 on batches that queue behind each other. The run of ills showed that a megabyte of small changes is enough, so the bound fell from 256 to 32 KiB.
"Cuts" and "signed" offer more than these replicas carry: half of the ticks fall in outages, a batch takes 12 s at best, and each restart begins its examination anew. They test safety well, and time badly.

## 2. A large signed zone

The lab can begin a log with 256 MiB, so the zone had 850,000 signed names (242 MB), and not six million. Each of 252 witnesses, which fill two of the stream's groups, had a machine of one core and 50 Mbit/s.
Memory was measured and not capped: a machine had 4 GiB. Replicas and client had eight cores. Four regions had 30, 31, 33 and 6% of the machines, at 24, 107, 181 and 284 ms, with 1% loss between regions. The simulator had the same sizes and faults, but the cities' matrix.

| | machines | simulator |
| --- | --- | --- |
| `target/tld`, `b10e89a8`: wait; late | 545 / 750 / 1,180; none of 150 | 533 / 634 / 1,092; none |
| a change, p99 | 7,210 | 4,148 |
| CPU a statement: witness, leader | 44, 1,131 ms | 31, 1,576 ms |
| a witness's memory at the end | 124 MiB | |
| its peak, while it took the first zone: median, most | **909, 1,243 MiB** | |

The first zone took 120 s to reach a threshold, before the cap was set. One witness on a slow machine signed nothing until the run had ended.
Witnesses also stall while they move a prepared batch, which they still do on their own thread.

The first try of `target/resign` never began. We had reused the keys of `tld`, and some of its witnesses still ran while the others started anew. Those saw certificates that their records lacked, and sat out, as they should.
Meanwhile the replicas handed the lead on 2,300 times in nine minutes, each time to learn that "another leader has published".

The second try, at `5dc64f7f`, was cut to 170 s, with the leader's death at 40 s. One machine was lost during it, with its records.

| | machines | simulator, at `b10e89a8` |
| --- | --- | --- |
| `target/resign`: wait; late | 483 / 42,289 / 43,059; **41** of 170 | 300 / 493 / 784; none |
| the same, until the batch was published | 384 / 1,100 / 1,265; none | |
| the batch was published after; the probe had it after | 119 s; 162 s | 148 s |
| CPU a statement: witness, leader | 107, 1,299 ms | 77, 3,806 ms |
| a witness's peak memory, the first zone included: median, most | 911, 1,141 MiB | |

The fail-over, with the batch waiting, made no tick late. But that commit had a fix of [F1701](bugs/F1701-an-inherited-batch-holds-up-every-change.md) which lost changes elsewhere, and has been taken out: F1701 is open again, and this fail-over does not speak for the present code.
The log never stopped: 224 witnesses signed each statement after the batch within its second.
All 41 late ticks are the 43 s that the probe took to fetch and verify that one payload, while 20 followers on its machine fetched it too. The simulator does not charge for that. We did not play it with the probe alone.

So the simulator is within 3% of the median wait in `tld`, and misses the aim of 15% elsewhere. It charges a witness 30% too little in both scenarios, and the leader 1.4 and 2.9 times too much. Its costs have not been changed for that.
A witness peaked at nearly four times the batch that it took. Unless that falls with a cap on its memory, 1 GiB does not carry a re-signing of six million names.

### With a true cap, and beyond the first limit

Two parts of question 2 were left. Does a witness that really has only 1 GiB take 850,000 signed names and their re-signing? And what do 2 and 6 million names do, to the log and to such a witness?
Twenty copies of those zones, with three replicas, fit neither the memory nor the disk that one machine has free. The least that answers it is a log of 20 witnesses for each size: fewer leave no room for the scenario's faults beside a witness that may die.

Each witness had a machine, one core and 50 Mbit/s from the start, at `aa355ecc`. Six were 24 ms from the replicas, six 107 and eight 181, with 1% loss. The cap was a control group without swap, which counts the system's cache too.
We built the lab with two changes that are not committed: no bound on the first zone (`maxFirstZone`), and a `measure` that waits to be told time 0. The scenarios' faults were scaled to 20 witnesses, so 15% went where `tld` has 19%. The independent check read the lab's history, and its recorder took no part.

| | 850,000 names, `resign` | 2 million, `tld`, with `zone_limit_mib = 4096` |
| --- | --- | --- |
| capped at 1 GiB | all 20 | one; the others had 4 GiB |
| the first statement, after the replicas started | 120 s | 387 s |
| a witness's peak in the first load | 863 to 891 MiB, and **one hung** | **2,072 to 3,114 MiB,** and the capped one **hung** |
| a replica's peak | 1,200 MiB | 2,833 MiB |
| wait; late | 349 / 11,026 / 13,733; **12** of 300 | 493 / 682 / 859; none of 150 |
| a change: p50, p99 | 1,173, 88,583 | 2,110, 6,225 |
| CPU a statement: witness, busiest replica | 54, 693 ms | 59, 1,740 ms |
| a witness's memory at the end | 47 MiB | 130 MiB |
| violations, in both checks | the 12 late ticks | none |

**A witness that reaches its cap hangs, and is not killed.** Its own memory stood at 1,004 MiB, and its core did nothing but the kernel's work, presumably reading the program in again and again. Both stayed so for over five minutes, until we killed them.
The one with 850,000 names was slow. The log began without it, and it set out to fetch the first batch anew, with nearly 800 MiB still in use.
We started the one with 2 million again. It jumped to a snapshot in 78 s, signed every statement of `tld`, and never took over 155 MiB. So the zone fits in 1 GiB, and the first batch does not.

Three uncapped witnesses also missed the first statement of 2 million, and signed 90 to 100 s later. All peaks there are well over the 1,529 MiB that [one machine had shown](six-million-names.md) for that many names, with NSEC3, eight cores and no loss. We did not find out which difference matters.

The re-signing needed only 483 to 496 MiB, so we were wrong above to take the first zone's peak for a re-signing's. It was published after 96 s. As before the leader died at 40 s, and the run lasted 300.
We expected F1701 to make that fail-over late, and it did not: the worst wait near it was 1,337 ms. The replicas had had the batch for up to 30 s by then, and had probably examined it.
The 12 late ticks are again the probe's fetching of that payload, beside 20 followers. The replicas' and the witnesses' heads moved every second meanwhile. Changes that build on the re-signing waited for it, which is their p99.

#### Six million

We first gave the replicas this zone as their first. They refused it, each time after reading it for two and a half minutes: it takes 1,679 MiB, and a log can begin with 1,280. So the log began empty, and `halden submit --zone` sent the zone.
It was published 599 s after that command began, and 411 s after the leader had it. Having seen the peaks above, we gave these witnesses 7.2 GiB and `GOMEMLIMIT=5GiB`. Their machines had two cores, and each witness was held to one.
They peaked at 4,421 to 4,699 MiB. The one with 1 GiB hung although it had `GOMEMLIMIT=900MiB`. Started again, it jumped to a snapshot in 205 s, with 132 MiB.

The log published 605 statements in the 605 s of that load, though the probe saw none for 19 s while it fetched the batch. The leader peaked at 7,397 MiB, and the standbys at 2,624. Then we played `tld`:

| wait; late | a change: p50, p99 | CPU a statement: witness, busiest replica | the capped witness |
| --- | --- | --- | --- |
| 540 / **1,552** / 1,567; none of 150 | 3,327, **34,339** | 82, 3,349 ms | signed every statement, in at most 151 MiB, while it fetched the history |

Neither check found a violation. Four ticks took over 1 s, all between 104 and 118 s, after the old leader had come back. We did not find their cause.
The busiest replica's CPU nearly doubled from 2 million names. Of the changes that were not held, the slowest 1% took over 4.9 s just to be taken, and one took 37.5 s. Half of all changes build on an earlier one, and inherit its wait. We drew no profile. A later one, of a smaller zone, found [F1850](bugs/F1850-each-signed-change-walked-all-recent-ones.md).
At the end 31 changes had not been sent, and 33 had only an early receipt. We asked a replica for those 33, and each had been published.

So the answer to question 2 is that one core, 1 GiB and 50 Mbit/s carry six million signed names and their changes, but not the passing of that whole zone as one batch.

## 3. Many addresses

The first step had the machines and regions above, with eight witnesses on each core, at `b10e89a8`. Each host asked the leader for its tree before time 0, and later killed its own relays. The replicas killed whichever of them led.

| scenario | machines | wait | late | CPU a statement: leader, witness | and |
| --- | --: | --- | --: | --- | --- |
| `steady`, 120 s | 252 | 359 / 450 / 452 | 0 | 308, 7.5 ms | the round was signed after 233 ms, and holding it took 75 to 120 more |
| `harder/registry` | 252 | 1,653 / 5,551 / 5,551 | **18** of 70 | 792, 33 ms | changes fell behind for good, and the independent check found 75 omissions from full certificates |

`five-relays` and `failover` ran without clients, and so have no figures: our script started each measurement while the log before it was still up.

We asked for 1,000 machines, and were refused any number over 500. The second step therefore had four witnesses on each of 496 machines, at `5dc64f7f`.

**The records of that step were lost,** with the scripts that played it, before any figure had been written down. Nothing here rests on it. The raw records of the earlier runs are gone too, so their figures cannot be checked again.

### The second step, again

The question stands, for the code of `5c6d6f6b`: do the four scenarios keep their times with 2,000 witnesses on 496 machines? Half as many cannot answer it, since `harder/registry` may have failed there only because eight witnesses shared a core.
[`strike`](../lab/hosts/strike) causes the faults of the leader and the relays. It was rehearsed with 40 witnesses on one machine.

Each scenario was played once, for its whole duration, on the root zone. The regions were as above, and 120 to 290 ms from each other. No link was capped.

| scenario | wait | late | a change, p99 | CPU a statement: busiest replica, witness | a witness's machine was busy: median, most |
| --- | --- | --: | --: | --- | --- |
| `steady` | 294 / 336 / 356 | 0 of 300 | 1,673 | 271, 6.1 ms | 7, 16% |
| `five-relays` | 293 / 319 / 324 | 0 of 120 | 1,674 | 300, 6.0 ms | 7, 13% |
| `failover` | 372 / 887 / 910 | 0 of 150 | 1,869 | 182, 5.1 ms | 7, 19% |
| `harder/registry` | 518 / **1,413** / 1,413 | 0 of 70 | 2,564 | 460, 27 ms | 28, 48% |

**Neither the lab nor the independent check, with its recorder, found a violation,** in 74,777 acknowledged changes. No node crashed, and every host's records came back.

- `harder/registry` misses the aim of 1 s at p99. That is one tick of 70, the one at which the leader died.
- Each of the six fail-overs left one statement without a full certificate within 5 s: the last that the old leader had published.
- All 175 kills of relays and six faults of the leader came about. Five of those relays were in the leader's tree, but were not seen to report in their last second.
- The first step's 18 late ticks did not come again. Both the code and the crowding had changed, so we cannot say which mended them. Eight witnesses would have kept the busiest of these cores nearly full, which points to crowding.
- We feared that a first packet to an idle peer would take seconds on so many machines. About 110,000 echoes between random hosts took 18 or 19 ms more than the set round trip at the median, at most 41 more at p99, and 280 at worst.

The runs disturbed themselves a little. Every relay fetched the leader's tree before each kill of relays, and the replicas and five witnesses drew a CPU profile for 10 s.
The first hosts began `steady` while the last still ran `failover`'s nodes, under other keys. That was after the one measurement and before the other.
