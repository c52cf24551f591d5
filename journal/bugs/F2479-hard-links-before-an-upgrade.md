# F2479: hard links or a chown before an upgrade stop the log

**Found by** a model that tried to break the fix of [F2002](F2002-a-backup-without-a-mark.md). The bug came with that fix: release 2b0540e1 does not have it.

**How it showed.** On real processes, each witness of version 5 was copied with `cp -al`, and then upgraded by the guide. All sat out, with their files intact, and the log stood still. Without the copy it went on.

**Cause.** Files of versions 5 and 6 have no mark. They count as restored if their inodes have changed since the newest stamp that they hold. A new link, a `chown` and a `chmod` change an inode too.

**Two rules that failed.** Each was built, and tried against four ways to restore in place, in a log that stands still.

| rule | `cp -al` | `chown` | restores that sign twice |
| --- | --- | --- | --- |
| today's | sits out | sits out | 0 of 4, also if `cp -al` follows |
| after a change of the inode, sit out only if the log has gone on | signs | signs | 4 of 4 |
| overlook the change if the file has a second link | signs | sits out | 0 of 4, but 4 of 4 if `cp -al` follows |

An inode keeps only the time of its last change, so a link or a `chown` erases the trace of a restore before it. Operators can end a halt, but cannot take back a signature.

The mirror of version 6 could vouch for such files. But it has no mark either, so one that is stale or was copied back would vouch for a backup ([F2001](F2001-a-stale-mirror-vouches-for-a-backup.md)). And version 5, whose nodes all stop for the upgrade, has none. That was not built, and no other rule is known.

**Ended** by [Old programs go](../old-programs-go.md). No rule looks at the times of inodes. The operator of such a folder declares it the newest, whatever has been linked or given an owner. `TestWitnessesOfAnEarlierCommitSitOutUntilTheyAreDeclared` plays that.
