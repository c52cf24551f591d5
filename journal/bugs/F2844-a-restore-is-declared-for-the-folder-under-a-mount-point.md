# F2844: a restore was declared for the folder under a mount point

**Found by** a model testing the operator's tools. It is what was left of [F2623](F2623-a-restore-is-declared-for-an-empty-mount-point.md), and release 2b0540e1 has it too.

**How it showed.** A witness had moved to a disk that was mounted over its exported folder, or over the one that `keygen` made. After a restore that disk was not mounted, and `halden witness restored` said "Declared". With the disk mounted, the witness signed at once.

**Cause.** The declaration went only into the folder at hand. To refuse such a folder would not do: the same command takes an exported record back.

**Fix.** The command also writes `data.restored` beside the folder. Each folder that starts in that place sits out once.
The first form did so only for those two kinds of record, and a model that tried to break it left a used folder under the mount point.

**Cost.** A later import into that place sits out too, and so does a backup from before the declaration, whatever the mirror has. If the file cannot be written, only the folder at hand is told. The command then fails if that was exported or has never signed.

**Tests.** `TestARestoreThatIsDeclaredUnderAMountPointReachesTheDisk`, and the tester's script with real mounts.
