# F412: after a jump, a replica could not prove from its trail

**How it showed.** A replica had been away for longer than its limit, and jumped. Until that limit had passed once more, it had no proof for a node that had been away for longer.

**Cause.** A jump raises the floor and prunes no segment. The hashes that lead across its hole were then below the floor, where history is not read, and not yet in the trail of [F125](F125-away-longer-than-anybody-keeps.md).

**Fix.** After a save, the hashes below the floor go into the trail also from segments that stay (`trailSkipped` in `ledger/trail.go`).

**Cost.** A replica reads that segment, of at most 64 MB, after the jump, and again after each start until it is pruned. No format changes.

**Tests.** `TestATrailLeadsAcrossAJump` fails without the fix.
