# A mark against restores

**The problem.** A witness whose folder came back from a backup, across a boot, could sign twice ([F36](bugs/F36-an-old-disk-signs-twice.md)). The proof that it cannot tell holds for a snapshot of the disk, and not for files.
A false alarm is dear too: one that hits 601 witnesses at once stops the log for good.

| option | misses | false alarms |
| --- | --- | --- |
| The record's inode number | `cp` over the files, and `rsync --inplace`. And ext4 uses a freed number again | none; with the device number, a boot that renumbers disks |
| Its ctime | nothing | `chown -R` or `chmod -R`, even one that changes nothing. By its times alone, that is just like a restore in place |
| A file that names its own inode, made anew at each start | a backup from the same run, restored in place | none |
| **An empty file whose name has its inode, its time of birth and the record's position, renamed after each write** | see below | a file system whose inode numbers do not last |

Only the last was built ([`mark.go`](../internal/store/disk/mark.go)); the others were reasoned out. A name is the one thing that a restore in place cannot put back without making a new file.
The rename follows the record's sync and has none of its own, so a crash leaves the mark behind, which is no alarm. The release before ignores the mark, and leaves it behind too.

The mirror has a mark of its own. A mirror that was not restored has every vote, and so spares the sit-out. Without that, each `rollback` of a scenario would cost 33 s again ([F130](bugs/F130-restored-disks-stop-the-log.md)).

**What it misses.** A snapshot of the file system. The original of a folder that was copied elsewhere, if the witness is later pointed back at it. A backup from before the mark, put into an empty folder.
And after a power cut, a backup from the seconds whose renames the cut took back, restored in place.

**Cost.** Two renames for each vote. `BenchmarkMark`, on ext4 on a busy machine, four runs each: an append took 257 to 411 µs without the mark, and 219 to 558 with it. A tool that copies a running witness's folder may report a file that vanished.
A folder that is copied to another disk across a boot now costs a sit-out, unless the record is exported.
