# F3785: passes crowded out known names

**Found by** a flood of 20,000 junk names a second. No release has it.

**How it shows.** As the flood begins, questions about known names get no reply: up to a quarter of those in a run of 6 s.

**Cause.** The oracle lets a client save up 1,200 passes, which take 2.3 s of CPU to check. Thirty-two workers did that at once, and left the readers of the socket too little CPU. The socket overflowed.

**Tests.** `TestAPortIsBehindWhileItReadsFullBatches` and `TestAPassIsComputedOnlyInItsTurn` test the parts. [The flood](../testing-the-private-log.md#the-flood) was measured by hand.

**Fix.** No pass is begun while questions are backing up in the socket, and at most half of the processors compute passes.
