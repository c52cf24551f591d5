# F2220: a false IXFR was never mended while the published serial ran ahead

**Found by** a model testing the clients and connectors.

**How it showed.** After edits by hand, a name that the primary had removed stayed cosigned.

**Cause.** Each renewal of the order made a follower forget who had made the last change.

**Fix.** That of [F2062](F2062-undoing-an-edit-skipped-a-version.md): a follower keeps its count. By default no IXFR is believed.

**Cost.** None.

**Test.** `TestAFalseIXFRIsMendedThoughThePublishedSerialRunsAhead`.
