# F202: a busy detour passed no answer whole

**How it showed.** A witness without a direct path answered twice a second with four packets, as when many of its peers start together, while liars used up the common allowance. In 30 s no answer got through.

**Cause.** A replica charges detours by the packet. A sender that had run out spent each new packet's worth on the first packet of a message. [F80](F80-detours-took-the-leaders-link.md) made the allowance small enough for that to happen often.

**Fix.** A sender that cannot pay waits 6.3 s, until its own allowance is full again.

**Cost.** Such a sender's detours then pass in bursts, at the same mean rate.

**Tried.** Letting a witness save up more would let 500 liars save up as much, and fill a thin link with it.

**Tests.** `TestABusyDetourPassesWholeAnswers` fails without the fix. `TestABusyDetourPassesLongAnswers` is expected to fail.

**Attack.** Another reader went through the fix, saw its test fail with the rule taken out, and found nothing more.

**Still open.** While dishonest witnesses flood the replicas' detours, two witnesses with no direct path between them cannot pass each other a message of over 5 KB, such as long evidence. If that is so for many of a starting witness's peers, it may have to wait. Give witnesses an open port.
