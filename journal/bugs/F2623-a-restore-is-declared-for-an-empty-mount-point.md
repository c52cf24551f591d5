# F2623: a restore was declared for an empty mount point

**Found by** a model testing the operator's tools. Release 2b0540e1 has it too.

**How it showed.** The guide boots a restored machine with its network detached, so a data disk on the network was not mounted. `halden witness restored` said "Declared". With the disk mounted, the witness signed at once, and so was open to [F36](F36-an-old-disk-signs-twice.md).

**Cause.** The command made a record where there was none.

**Fix.** It refuses a folder that is empty, or has only the record that a start from an empty folder makes, and names the likely cause. Such a folder sits out in any case.

**Cost.** A script that runs the command on an empty folder now gets an error.

**Test.** `TestARestoreIsNotDeclaredForAnEmptyMountPoint`.
