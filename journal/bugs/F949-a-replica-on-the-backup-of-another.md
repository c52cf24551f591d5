# F949: a replica on the backup of another made the sound one crash, or was dropped

**How it showed.** A tester of the operator's tools backed up one replica, and restored that on others. With one, the leader struck it from the list and said that all was well. With two, the sound replica rewrote its log and crashed at every start (D20, B23). A newcomer that began so never caught up.

**Cause.** The copy kept its owner's ID in Raft. The leader took that for a new life of the replica, and a new group was founded with one ID twice.

**Fix.** A replica whose ID belongs to another, which is in its configuration or speaks with that ID, takes a new one and keeps the log (`members.go`). A new life counts only at its own address, and founders need distinct IDs.

**Cost.** None. Such a disk counts as a lost one until it has caught up.

**Tests.** `TestReplicasGoOnFromTheBackupOfAnother` and `TestANewcomerMayBeginWithTheBackupOfAnother` failed before.
