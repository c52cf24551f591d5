# One full certificate

[The replicas now choose among themselves](full-certificates-among-the-replicas.md). This page describes release 0.7.1.

## The problem

A statement can get two full certificates: the one that its leader closes, and the first certificate, which a successor puts in that place. A liar can make a third, by adding its own signature.
Which was served went by three time-outs and the count of signers, and each storm found another way round those: [F945](bugs/F945-a-full-certificate-on-one-disk.md), [F1121](bugs/F1121-two-full-certificates-of-one-statement.md)
and [F1520](bugs/F1520-a-leader-that-was-cut-off-deposited-too-late.md). It is a question of consensus, and the witnesses are acceptors already.

## What was chosen

Five rules. A deposit is Paxos's second phase and a search its first, under the ballot and the promise that drafts and orders have. A statement that the leader has lodged itself needs no search.

| question | chosen | rejected, and why |
| --- | --- | --- |
| what keeps a liar from altering a deposit or its ballot | a seal, by a key in memory for which the authority signs once in a term | the authority's own signature: a fourth call of a slow signer for each statement, and 3,600 after a loss of all disks |
| the panel | [none: any 1,101 of 2,000](#the-exact-rule) | 33 of 64, which was used at first, and [264 of 400](#the-panel-of-400): whoever sees a panel can silence it |
| passing one on to the next roster | a seal that says "chosen", which needs no promise and outranks its generation | the giver's own ballot: it may be lower than that of a deposit which was never chosen |
| a round that closes after a renewal | a search at once, without the wait for stragglers | to drop it: each handover would lose the signers of two statements |

## The panel of 400

A quarter that lie and the 30% that a search may miss hold 33 of a panel of 64 in three draws of four. To be over those 55% by a safe margin, and still under the 75% that are able, a panel needs nearly 200 members.
So no rule with 64 survives both at once. With `paxos.KeepersNeeded` in `draw`, this one does. In the simulator, one run each, before and with that:

| | `steady`, 30 s | `quarter`, 30 s | `ten-hertz`, 10 s |
| --- | --- | --- | --- |
| the wait, p50 in ms | 271, 270 | 418, 410 | 489, 491 |
| the wait, worst | 275, 292 | 578, 534 | 639, 642 |
| the full certificate's wait, p50 | 1,335, 1,422 | 1,514, 1,588 | 1,557, 1,619 |
| the busiest replica's CPU, ms a statement | 91, 104 | 92, 105 | 45, 58 |
| its KiB sent a statement | 1,375, 1,679 | 1,490, 1,805 | 522, 750 |

A deposit leaves a second after one threshold, and so just at the next. Sent in one go, it filled the pacer, which then kept the leader from asking the nearest holders. So it goes in slices, behind all else.
On an earlier tree, and in one go, the median wait in `quarter` had gone from 467 to 515 ms, and the worst in `failover` from 1,157 to 1,190.

The leader pays 13 ms and 300 KiB. Worse, in a roster of 400 every witness then pays for every deposit, and all three cases of `TestOverloadPasses` had late ticks.
That was too much for a choice between two valid certificates, so the panel of 64 stayed for a time. A deposit could ride with the next draft, whose panel is as large,
for 0.7 s more of a full certificate's wait. That is not built.

## The exact rule

It was the repeats that fed that overload, more than the deposits. `TestOverloadPasses` allows a last wait of 2,000 ms after restarts. One run each:

| | 33 of 64 | the least panel that is missed once in a million: about 155 of 400 | exact: 221 of 400 |
| --- | --: | --: | --: |
| repeats every 400 ms | 1,938 | 2,694 | many late ticks |
| repeats that back off | 1,557 | 2,127 | 11 late ticks |
| 1.5 s for the first answer | 1,430 | 1,738 | 2,429 |
| and at first only a sixteenth more are asked than are needed | | | 2,230 |
| a witness appends to a log, but repeats go to all, after at most 1.5 s | | | 2,402 |
| a repeat waits twice as long as half of the answers took, and goes to four for each that is lacking | | | **1,611** |

Over eight seeds the last waits were 1.3 to 1.9 s before, and are 1.4 to 1.6 s. With 2,000 simulated witnesses, 18 s and one run each, the panel of 64 and the exact rule:

| | `steady` | `thin-and-busy` | `all-degraded-quarter-dead` | `quarter` on five cores |
| --- | --- | --- | --- | --- |
| late ticks | 0, 0 | 0, 0 | 0, 0 | **9, 17** |
| the wait, p50 in ms | 279, 280 | 504, 492 | 2,215, 2,225 | 2,959, 3,607 |
| the full certificate's wait, p50 | 1,439, 1,625 | 1,601, 1,853 | 3,283, 4,939 | 5,829, 7,908 |
| the busiest replica's CPU, ms a statement | 88, 132 | 210, 251 | 397, 450 | 513, 618 |
| its KiB sent a statement | 1,341, 2,321 | 3,610, 4,640 | 9,958, 11,285 | 10,309, 12,459 |
| a witness's CPU, ms | 2.64, 2.70 | 4.11, 4.15 | 2.02, 2.09 | 2.42, 2.47 |

So a machine that was too small already is later still. Each statement also takes 1,100 more syncs, which was not measured with 2,000 processes on one disk.
Old certificates are deposited at 5,000 messages a second. With 2,000 witnesses, an hour's therefore take about 15 minutes to come back after the loss of all replicas' disks, or to reach a roster that replaces most of the last.
A witness that goes back to 2b0540e1 lacks the deposits that are only in its log, which are about the last minute's.

## What no rule can give

**A full certificate during an outage.** In `rolled-back-in-an-outage`, 14 witnesses of 20 pause just after a statement. At a1858023 the other six were enough for a deposit.
But a later search cannot wait for those six, since they may be gone, and the 14 know nothing. So either that search serves other bytes, or the first waits for the outage to end. It waits.

**The same bytes once too many keepers have forgotten.** A witness that has lost its disk, or is new to the roster, says truly that it has no deposit. If such answers did not count, no search would end for an hour after 601 of them,
and a statement whose leader died would have no full certificate. They count, so for an hour those witnesses are among the liars.

`model/` has none of this. `TestNoTimingGivesAStatementTwoFullCertificates` plays two leaders, lost disks, liars and packets that are 30 s late.
