# F2673: a broken head leaves an old disk's zone in service

**Found by** the author of the fix of [F2672](F2672-a-hold-served-an-old-disks-zone.md), looking for its siblings. It was shown in a test, and not with processes.

**How it shows.** A name is removed, and later a broken zone is cosigned. A resolver starts on a disk from before both, which is over 600 statements behind but within `--max-age`. It serves that disk's zone, with the name, until the authority repairs its own. `/readyz` fails meanwhile.

**Cause.** So far behind, it jumps to the head. It refuses that, and takes the stored zone for the last good one, though it has skipped the statements between.

**Still open.** No fix has been tried. After such a jump it could replay the log from the stored zone before it serves, unless the mirror names that zone. It would then serve nothing if the servers lack those statements.

**Test.** `TestBugABrokenHeadLeavesAnOldDisksZoneInService` is expected to fail.
