# F950: a rebuild never ended if an old disk was started at a new address

**How it showed.** A tester of the operator's tools put the replicas' disks into new machines, brought `authorities` up to date, and followed the guide. No leader was elected, and the logs gave no advice that helped (B23, D31). The only way out was to delete the data.

**Cause.** The founders were those whom the log lists, and the newcomers among the others. A replica that the log knew only by its old address was neither.

**Fix.** When a rebuild gives up the old addresses ([F702](F702-a-rebuild-waited-for-dead-machines.md)), such a replica is a founder too, and its log counts like any other (`members.go`).
As in a rebuild from nothing, the replicas are then those that the operator has named, and it waits while an old one runs that is not among them.

**Cost.** None. Without an escrow it waits, as before.

**Tests.** `TestARebuildGoesOnFromDisksAtNewAddresses` failed before.

**Attack.** The first fix dropped the log, and took the orders from the witnesses. A tester restored the witnesses from a backup too, and a confirmed revocation was undone that three current disks had. And one backup on several new machines still waited for ever, since [F949](F949-a-replica-on-the-backup-of-another.md) had given each a new ID. The test has both cases.
Another tester attacked the second fix. A removed replica that was running again became a founder, and so was listed again (`TestARebuildAtNewAddressesTakesNoRemovedReplicaBack`). Only the first leader knew the new list, so the rebuild halted if that was interrupted;
now the group's first state has it (`TestARebuildAtNewAddressesOutlastsItsFirstLeader`). And a copy beside its empty owner did not count as moved (`TestARebuildGoesOnFromACopyBesideItsEmptyOwner`).

**What was left.** A later leader could not tell the addresses from which its log has moved from replicas that have replaced its own, and to guess would undo removals, as in [F693](F693-an-upgrade-threw-out-rebuilt-replicas.md).

A third tester found no order undone and no new halt, and played the way out over 25 times.

**With [one consensus](../one-consensus.md).** A replica has no identity but its address, and `--rebuild` only replaces the list, so an interrupted one is simply started again. `TestBugARebuildAtNewAddressesOutlastsALeaderThatHasNotReadTheEscrow` passes, and so does `TestARebuildGoesOnFromCopiesThatHaveBeenStartedBefore`.
