# F946: a replica that was added never heard of evidence

**How it showed.** A tester of the core moved the authority to new replicas, and started the removed one beside them with `--rebuild`. Every witness had evidence. The new replicas served none, and `halden status` named none.

**Cause.** A witness sent evidence only to the replicas in its configuration, though it learns of others by itself. So did one that no peer would talk to, when it asked for news.

**Fix.** Both go to every replica that the witness knows of.

**Cost.** None.

**Tests.** `TestAReplicaThatWasAddedHearsOfEvidence` failed before.
