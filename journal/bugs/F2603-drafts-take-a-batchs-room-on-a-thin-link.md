# F2603: drafts take a batch's room on a thin link

**Found by** a simulated test, as a cost of [F2260](F2260-over-500-liars-hide-a-draft.md)'s fix.

**How it shows.** The leader has 100 Mbit/s, and 500 liars draw all the answers that they may. A batch of 700 KB takes 11.6 s, where it took 9.6, and the test allows 10. No tick is late.

**Cause.** Each draft goes to 2,000 witnesses and not to 400, which takes about 9 Mbit/s of what the liars have left.

**Weighed.** To ask only the nearest 1,500 at first saves a third of that, which is too little, and costs a repeat whenever liars are among them. Drafts could go down the tree, with signed answers.

**Fix.** The deposits and most asks to hold a certificate are gone, which frees more than the drafts take. The batch now takes 8.5 s.

**Test.** `TestAnswersThatGoBeforeABatchLeaveItRoom`, with `-large`.
