# F5502: thinned history can lose its last copy among the witnesses

**Found by** a model reading [the design of the shares](../a-share-of-the-history.md#left), in 0.8.0. It has not been played.

**How it shows.** No honest witness has some old statements. They are lost if the replicas' and the archives' copies go too.

**Cause.** Shares follow from names, so liars can choose names that make them all the holders of a share. A witness with `[keep]` counts as a holder, and keeps nothing. In a small roster, three witnesses that are replaced together may be all the holders.

**Fix, for a large roster.** Besides its share by rank, a witness keeps each class for which its score is in the lowest twentieth of all possible scores. That follows from its own name alone, so no other line of the roster can take it away.
With 1,400 honest witnesses that keep a share, each class has about 70 such holders, whatever names the liars choose and whoever has `[keep]`. It only adds to the old share, so releases can be mixed. A witness that has thinned already finds the new classes by its scrub, and fetches them.

**Considered.** A salt that liars cannot foresee must change with the roster, and would move every share. A second, secret share would double the disk.

**Cost.** Among 2,000, the largest share after five years is 7.5 GB in place of 7.2. Among 10 it is unchanged.

**Test.** `TestLiarsCannotChooseNamesThatLeaveAClassToThemAlone`.

**Open, and not shown in CI.** With 400 witnesses, liars leave some class without an honest holder about one time in 7,000. With 100, they can do so for about 7 of the 256 classes, and with fewer for more. To be sure there, over three in ten would have to keep each statement, and [those disks fill already](F5525-thinning-gains-little-in-a-small-roster.md).
