# F5093: an export that failed on a full disk retired the witness

**Found by** a model testing upgrades and disks. Release 0.8.0 has it.

**How it showed.** `witness export` wrote to a full disk, and failed. The witness no longer started, and the next export counted as a second one, so its importer sat out in a stopped log.

**Cause.** The record was marked as exported before the file had any room.

**Fix.** The command first fills the file with zeros and syncs it, then marks the record, and then writes over the zeros. To write the true file first was not chosen: a crash would leave two records that may both sign.

On a copy-on-write file system the second write could still fail, and one that compresses sets no room aside for zeros. So on btrfs the file is now written in place (`chattr +C`).
And wherever the second write fails, the command deletes the file, syncs its folder, and then takes the mark back. If the file cannot be deleted, the mark stays, since someone could still import it.

**Tests.** `TestAnExportWithoutRoomRetiresNothing`, `TestAnExportThatCannotBeWrittenRetiresNothing` and `TestAnExportThatMayStillBeReadRetiresTheFolder`.
