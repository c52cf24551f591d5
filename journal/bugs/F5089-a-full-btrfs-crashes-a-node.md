# F5089: a btrfs that fills during a large version crashes the node

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** Another program fills a replica's btrfs in the middle of a transfer. The replica ends with SIGBUS. Witnesses use the same code for a large batch.

**Cause.** Package `bulk` trusts that a write to room which it has allocated cannot fail. btrfs copies a page that is written again. When the write fails, `bulk` writes through the mapping instead.

**Fix.** Once the file has refused a write, `bulk` maps it privately in the same place. What is there stays in the file, and each page that is written from then on becomes plain memory. Such a file is never kept as a batch.

**Considered.** `chattr +C`. It helps only on btrfs, and not after a snapshot, and a batch that is kept would lack the file system's checksums.

**Cost.** The rest of that one version takes memory, as all of it does on a disk that was full from the start.

**Test.** `TestAFullBtrfsLosesNothing`. The story `a-full-btrfs-crashes-a-replica-in-a-transfer` showed it.
