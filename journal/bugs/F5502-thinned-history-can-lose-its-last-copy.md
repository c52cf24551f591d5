# F5502: thinned history can lose its last copy among the witnesses

**Found by** a model reading [the design of the shares](../a-share-of-the-history.md#left), in 0.8.0. It has not been played.

**How it shows.** No honest witness has some old statements. They are lost if the replicas' and the archives' copies go too.

**Cause.** Shares follow from names, so liars can choose names that make them all the holders of a share. A witness with `[keep]` counts as a holder, and keeps nothing. In a small roster, three witnesses that are replaced together may be all the holders.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
