# F1788: two fail-overs and a lost packet reordered waiting changes

**How it showed.** In the storm of writes with seed 2601732, a change that had got 202 was refused after two fail-overs in one second. It was judged before the change that it needed. Two changes to one name could also have been published in the wrong order. Neither was confirmed yet, and no release had it.

**Cause.** A new leader feeds the standbys what it has inherited. One standby lost a piece of that, and took later ones. It listed those before all that it still had only from the old feed, and the next leader went by that list.

**Fix.** While a standby has changes of an earlier feed, it takes the new one only without a gap.

**Tests.** `TestWaitingChangesKeepTheirOrderThoughAPieceOfTheFeedIsLost` fails without the fix.
