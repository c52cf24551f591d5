# F5525: with four witnesses or fewer, thinning does not keep the disks from filling

**Found by** a model reading [the design of the shares](../a-share-of-the-history.md#left), in 0.8.0.

**How it shows.** Four witnesses on disks of 40 GB are full in under four years, and stop signing. And if something else fills the disk while all the history is in one file, that is thinned only after a restart.

**Cause.** Each statement is in the share of at least three witnesses. The file that is being written is not thinned.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
