# F2844: a restore was declared for the folder under a mount point

**Found by** a model testing the operator's tools. It is what was left of [F2623](F2623-a-restore-is-declared-for-an-empty-mount-point.md), and release 2b0540e1 has it too.

**How it showed.** A witness had moved to a disk that was mounted over its exported folder, or over the one that `keygen` made. After a restore that disk was not mounted, and `halden witness restored` said "Declared". With the disk mounted, the witness signed at once.

**Cause.** The declaration went only into the folder at hand. To refuse such a folder would not do: the same command takes an exported record back.

**Fix.** For a record that was exported or has no signature, the command also writes `data.restored` beside the folder. Each folder that starts in that place sits out once.

**Cost.** A later import into that place sits out too, unless the file is deleted. If the file cannot be written, the command fails and says why, though the folder at hand has been told.

**Tests.** `TestARestoreThatIsDeclaredUnderAMountPointReachesTheDisk`, and the tester's script with real mounts.
