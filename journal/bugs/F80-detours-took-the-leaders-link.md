# F80: liars' detours took most of a replica's link

**How it showed.** 500 liars sent each other full packets by way of a replica, which passed on 79 Mbit/s. At the edge, 11 of 12 ticks were late.

**Cause.** Detours were rationed in packets, at a rate for small ones, and pass no pacer.

**Fix.** They are charged in bytes on the link: 1,000 a second for each witness, and 125,000 for all. That is 5 Mbit/s for 500 liars, within the tenth that the pacer leaves free.

**Cost.** Witnesses without a direct path have a third to a tenth of the room that they had, so the samples of many that start together take longer. An answer of over 5 KB gets through only while liars are not using up the common part.

**Tests.** `TestBugDetoursTakeTheLeadersLink` failed before and passes now. `TestBugDetoursMakeTicksLate` had the old rate written into it, and now passes its packets through the transport's own share. Its worst wait is 2.1 s, as in the control.

**Attack.** With the smaller allowance, a busy detour passed only the first packet of each answer: that is [F202](F202-a-busy-detour-passed-no-whole-answer.md).
