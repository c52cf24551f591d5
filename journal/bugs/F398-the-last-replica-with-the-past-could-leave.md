# F398: the last replica with the whole log could be removed before its successor had fetched it

**How it showed.** The check of the promises found it, with real processes. Only one replica kept everything. Its successor was added, and was restarting just as the old one was removed. The command said to destroy the old folder, and about 900 statements were gone for good.
With no fault the same happened if the removal came within 250 ms of the successor's vote.

**Cause.** [F122](F122-replacing-replicas-loses-history.md)'s check looked only at replicas that were in touch. And a ledger that is empty has no holes, so it seemed to have everything.

**Fix** ([`history.go`](../../internal/protocol/authority/history.go)). A replica may leave only on the word of those that are listed and stay. One that is out of touch counts as still fetching, and one that is far behind lacks all above its head.
While a removal is not yet safe, the command says to keep the folder.

**Cost.** If every replica in touch has pruned more than the one that is to leave, and another is out of touch, the removal needs `--force`.

**Tests.** `TestTheLastReplicaWithThePastWaitsForItsSuccessor` failed before in both cases, and passes now.

**Attack.** A tester lost old certificates in two more ways: the old replica was stopped while its successor lacked 64 or fewer, or had more holes of its own, in other places. Now only a replica with no hole at all vouches for the past, and the test has both cases.
So if every replica lacks statements that nobody has, a removal needs `--force`.
