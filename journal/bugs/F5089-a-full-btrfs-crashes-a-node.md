# F5089: a btrfs that fills during a large version crashes the node

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** Another program fills a replica's btrfs in the middle of a transfer. The replica ends with SIGBUS. Witnesses use the same code for a large batch.

**Cause.** Package `bulk` trusts that a write to room which it has allocated cannot fail. btrfs copies a page that is written again. When the write fails, `bulk` writes through the mapping instead.

**Open, and not shown in CI.** No fix has been tried. After a failed write it could move to plain memory, or its file could be marked not to be copied.

**Test.** The story `a-full-btrfs-crashes-a-replica-in-a-transfer`, by hand, since it turns on when btrfs writes a page out.
