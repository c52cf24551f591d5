# F867: a version that had been taken back got a tag, and the repaired one was refused

**How it showed.** A tester of [F862](F862-a-void-tag-counted-again.md)'s fix put Knot's 8 back to 7, and made a change by hand while Knot still had 8. Knot then went back to 7 and on to a repaired 8, which was refused with `raise the serial`.

**Cause.** Once the published serial was 8 again, the old 8 was found among the listed zones, or remembered, and so taken for the first of the new serials.

**Fix** (`tally.go`). A zone by hand marks each listed one with a higher serial as taken back, with a bit in its record. Such a zone still refuses its version, but gets it no tag. Nor does what a replica found before.

**Cost.** None.

**Tests.** Both cases of `TestAVersionThatWasTakenBackGetsNoTag` failed before and pass now.

**Today.** The tags and their tests have given way to [the highest serial](../the-highest-serial.md). Lower serials now count only after `halden serial`. `TestStoriesThatFailed` plays this story as `F867`.
