# F2673: a broken head left an old disk's zone in service

**Found by** the author of the fix of [F2672](F2672-a-hold-served-an-old-disks-zone.md), looking for its siblings.

**How it showed.** A name was removed, and later a broken zone was cosigned. A resolver started on a disk from before both, which was over 600 statements behind but within `--max-age`. It served that disk's zone, and BIND had the name again, until the authority repaired its own. `/readyz` failed meanwhile.

**Cause.** So far behind, it jumps to the head. It refused that, and took the stored zone for the last good one, though it had skipped the statements between.

**Fix** ([`skipped.go`](../../internal/dns/resolver/skipped.go)). After a start, a zone is shown only if each statement after it has been judged and refused. So the resolver reads what it has skipped, and serves the last sound zone, with that zone's own age. It looks at the head every 10 s meanwhile, and a repair ends the search. A disk that the mirror names is no old one, and is served at once, as before.

**Cost.** A resolver that boots under a broken head serves nothing until it has read the log since its disk's last statement. If no server has that, it waits for the repair.

**Tests.** `TestUnderABrokenHeadAnOldDiskComesToTheLastGoodZone` and `TestUnderABrokenHeadAnOldDiskWaitsForTheHistoryOrTheRepair` failed before, and so did [a script with BIND](../../checker/findings/scripts/a-broken-head-and-an-old-disk.sh), whose control passed. `TestUnderABrokenHeadADiskThatTheMirrorNamesNeedsNoHistory` guards the exception.
