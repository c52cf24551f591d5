# F202: a busy detour passed no answer whole

**How it showed.** A witness without a direct path answered twice a second with four packets, as when many of its peers start together, while liars used up the common allowance. In 30 s no answer got through.

**Cause.** A replica charges detours by the packet. A sender that had run out spent each new packet's worth on the first packet of a message. [F80](F80-detours-took-the-leaders-link.md) made the allowance small enough for that to happen often.

**Fix.** A sender that runs out may borrow for the rest of its message, and then waits until its own allowance has paid that back and is full again (`budget/detours.go`).
A replica lends only while all detours together stay under 700 KB a second. Liars must pay back too, so 500 of them cannot keep up more than 625 KB, and a tenth of the time there is enough for the longest message.
They can choose which tenth, so one in 32 of the senders that run out, drawn by lot, may borrow even above that rate.

**Cost.** Such a sender's detours pass in bursts, at the same mean rate: after the longest message it waits 48 s. While they borrow, liars take 5.7 Mbit/s of a replica's link, where they took 5.
Under the worst flood a long message takes some minutes to pass.

**Tried.** Letting a witness save up more would let 500 liars save up as much, and fill a thin link with it.

**Tests.** `TestABusyDetourPassesWholeAnswers` fails without the wait, and `TestABusyDetourPassesLongAnswers` without the loans. `TestLiarsCannotKeepLongMessagesFromADetour` tries five tactics:
under the worst, 7 messages of 42 KB pass in five minutes. `TestBugDetoursMakeTicksLate` now passes its packets through the same ration as the transport.

**Attack.** A second reader found that no message of over 5 KB passed with only the wait. Another let the liars borrow only from 600 to 950 ms into each second, when witnesses gossip, and again none passed: hence the lots.
With them 18 messages of 25 KB pass in an hour (`TestLiarsWhoTimeTheirLoansCannotCloseADetour`). The five tactics' test passes even without loans, so that one and `TestABusyDetourPassesLongAnswers` are what holds the fix.
The changes to `TestBugDetoursMakeTicksLate` and `wholeAnswers` keep their loads and assertions, and the first now passes on more.
