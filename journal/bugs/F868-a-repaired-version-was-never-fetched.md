# F868: a repaired version under the serial of a refused one was never fetched

**How it showed.** A tester suspected it, and Knot showed it. Version 8 was taken back, and Knot was restarted with a repaired 8. The replicas went on refusing the old one. The same held for a version that the gate had refused.

**Cause.** An IXFR goes by the serial alone, so Knot answered that nothing was new. The tests' primary always sent the whole zone.

**Fix** ([`primary.go`](../../internal/dns/primary/primary.go)). After a version is refused, the next transfer is a whole one, unless it is the version of a tag that is not void: no other could be published under that serial. The tests' primary now answers as Knot does.

**Cost.** While the primary offers such a version, each replica transfers the whole zone at each try: five times in the first 30 s, and then every 30 s.

**Tests.** Both cases of `TestAnotherZoneUnderARefusedSerialIsFetched` failed before and pass now.

**Attack.** Another zone can be published under the tag's serial after all, by hand: [F930](F930-a-zone-repaired-under-the-tags-serial.md). And the tests' new primary hid some versions from `TestNoVersionUndoesAChangeByHandThoughSerialsArePutBack`, which now takes the whole zone at each look.

**Today.** Those tests were deleted with the tags, though the rule stayed. `TestAnotherZoneUnderARefusedSerialIsFetched` has been written anew, and fails without it.
