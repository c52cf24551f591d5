# F2455: a stolen data folder gives orders

**Found by** a model reviewing the threat model, where it is part of the limit L9.

**Cause.** The folder has the replica's transport key and credential, and a listed replica is asked for no proof of the authority's key.

**Weighed, and not built.** A proof for orders alone would not do, since the thief could send a plan. A proof for plans too would stop all replicas from serving while their ssh-agents hang.

**Test.** `TestBugAStolenFolderGivesOrders` is expected to fail.

**Still open.** A thief of a replica's data folder can submit changes and orders for up to a week, or until that replica is removed.
