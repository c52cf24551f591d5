# F2095: a thief who replaced the list of replicas kept the key from being changed

**Found by** a model testing evidence and changes of the key.

**How it showed.** A stolen replica was started with `--rebuild`. The true ones never claimed again, and took no proposal.

**Cause.** A replica whose claim finds that it is not listed stands by for good. Only repeated outbidding counted as a siege.

**Fix.** Most of the replicas that find themselves unlisted are besieged too, and take a petition. Once that is approved they claim again, pass over the thief's orders, and send guards.

**Cost.** The commands fail, though they count. Replicas that are empty, or that the thief has removed by an order, still need `--rebuild`: see [F2345](F2345-removed-replicas-were-besieged.md).

**Tests.** `TestAThiefWhoListsOtherReplicasCannotKeepTheKeyFromChanging`.

**Still open.** Replicas that a thief has removed by an order, or whose disks are empty, take no proposal, so the key cannot be changed until they are started with `--rebuild`. `TestBugAThiefWhoRemovesTheReplicasKeepsTheKeyFromChanging` shows the first case.
