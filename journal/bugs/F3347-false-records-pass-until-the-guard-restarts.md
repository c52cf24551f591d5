# F3347: without its locks, false records pass the guard for about a second

**Found by** a model [trying to forge answers](../a-forgers-try.md).

**How it shows.** Another program removes both the guard's routing rules and its nftables table. The resolver's questions then go round the guard, and an attacker's records reach clients.

**Fix.** The guard notices within a second, and its restart repairs the locks and flushes the resolver. `TestTheLocks` shows that. Before, the false records stayed.

**Open, and not shown in CI.** Clients can get false records during that second. No test hits that moment.

To hear of the removal from the kernel would shorten that time, but not end it, since the resolver's packets leave at once. A third lock could be removed like the other two. Neither was built.
