# F950: a rebuild never ended if an old disk was started at a new address

**How it showed.** A tester of the operator's tools put the replicas' disks into new machines, brought `authorities` up to date, and followed the guide. No leader was elected, and the logs gave no advice that helped (B23, D31). The only way out was to delete the data.

**Cause.** The founders were those whom the log lists, and the newcomers among the others. A replica that the log knew only by its old address was neither.

**Fix.** When it would give up that address ([F702](F702-a-rebuild-waited-for-dead-machines.md)), it drops the replicated log, and takes part in the rebuild like an empty replica that has the published log ([`members.go`](../../internal/protocol/authority/consensus/members.go)). The orders come from the witnesses' escrow.

**Cost.** Changes that were waiting are lost, as in any rebuild from nothing. None of those was confirmed. Without an escrow it waits, as before.

**Tests.** `TestARebuildGoesOnFromDisksAtNewAddresses` failed before.
