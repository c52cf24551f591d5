# F197: one old disk undid a confirmed order, through a term that nobody remembered

**How it showed.** In a write storm an order was confirmed on three replicas of four. The fourth came back with a higher term and an older log, and the rest followed it.

**Cause.** A restarted replica that votes while another is silent jumps ahead by a random number of terms. After an old disk, a second jump could fall short of a first that only the silent replica knew.

**Fix.** A jump goes past the wall clock's microseconds too, so a later one is higher (`consensus/guard.go`). With a clock that is wrong it is as good as before.

**Cost.** After a jump a term has 16 digits, and takes five bytes more.

**Tests.** `TestABallotAfterAnOldDiskIsAheadOfOneThatNobodyRemembers` fails without the fix. The conversation `rolled-back-and-alone` has the new term.

**With [one consensus](../one-consensus.md).** The witnesses order the ballots. The test holds that the orders of both leaders outlast the return of the silent replica.
