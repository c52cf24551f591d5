# One full certificate

## The problem

A statement can get two full certificates: the one that its leader closes, and the first certificate, which a successor puts in that place. A liar can make a third, by adding its own signature.
Which was served went by three time-outs and the count of signers, and each storm found another way round those: [F945](bugs/F945-a-full-certificate-on-one-disk.md), [F1121](bugs/F1121-two-full-certificates-of-one-statement.md)
and [F1520](bugs/F1520-a-leader-that-was-cut-off-deposited-too-late.md). It is a question of consensus, and the witnesses are acceptors already.

## What was chosen

[Five rules](../internal/protocol/authority/full/rules.go). A deposit is Paxos's second phase and a search its first, under the ballot and the promise that drafts and orders have. A statement that the leader has lodged itself needs no search.

| question | chosen | rejected, and why |
| --- | --- | --- |
| what keeps a liar from altering a deposit or its ballot | a seal, by a key in memory for which the authority signs once in a term | the authority's own signature: a fourth call of a slow signer for each statement, and 3,600 after a loss of all disks |
| the panel | everyone in a roster of up to 100, and else 33 of 64, as before | 264 of 400, as for a draft: [built and measured](#the-panel-of-400) |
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
That was too much for a choice between two valid certificates, so the rest is L18 of [the threat model](../docs/threat-model.md). A deposit could ride with the next draft, whose panel is as large,
for 0.7 s more of a full certificate's wait. That is not built.

## What no rule can give

**A full certificate during an outage.** In `rolled-back-in-an-outage`, 14 witnesses of 20 pause just after a statement. At a1858023 the other six were enough for a deposit.
But a later search cannot wait for those six, since they may be gone, and the 14 know nothing. So either that search serves other bytes, or the first waits for the outage to end. It waits.

**The same bytes once too many keepers have forgotten.** A witness that has lost its disk, or is new to the roster, says truly that it has no deposit. If such answers did not count, no search would end for an hour after 601 of them,
and a statement whose leader died would have no full certificate. They count, so for an hour those witnesses are among the liars.

`model/` has none of this. `TestNoTimingGivesAStatementTwoFullCertificates` plays two leaders, lost disks, liars and packets that are 30 s late.
