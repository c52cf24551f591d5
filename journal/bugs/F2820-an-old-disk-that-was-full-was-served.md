# F2820: an old disk that took no write was served as up to date

**Found by** the author of the fix of [F2673](F2673-a-broken-head-leaves-an-old-disks-zone.md), looking for its siblings. A model testing the clients found it too, with Unbound.

**How it showed.** A name was removed. The resolver booted on a backup from before that, and could write no file. BIND had the name again, and `/readyz` said `serving` for as long as the backup was under a minute old.

**Cause.** A new zone is offered only once its serial is on disk. The resolver passed over each zone that it could not record, and so came to the head with the backup's.

**Fix.** That of F2673: a zone that could not be recorded has not been judged. The resolver serves nothing, and goes on from there when the disk takes writes.

**Cost.** A resolver that boots with a full disk, after the zone has changed, serves nothing until there is room. It used to serve its old zone for up to `--max-age`. One that keeps running, or restarts beside its mirror, still does.

**Tests.** `TestAnOldDiskThatTakesNoWriteIsNotServed` failed before, and so did [F2673's script](../../checker/findings/scripts/a-broken-head-and-an-old-disk.sh) with `FULL=1`. `TestOnceTheDiskHasRoomASoundHeadDoesNotWaitForOldStatements` is for a halt that the fix first brought, and that a model testing it showed: with room again, a sound head waited for old statements.
