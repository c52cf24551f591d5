# F3782: a planted entry passed a light monitor

**Found by** [an independent test of the private log](../testing-the-private-log.md). No release has it.

**How it shows.** The registry plants an entry for `*.test.`, which no walk reaches. For one statement it marks the wildcard in the apex's entry, and resolvers get its records. A light monitor of a name that the wildcard answers reports nothing.

**Cause.** The monitor kept only the entries that its walks reached. It can get another only as it is at the head, and it took a name that it could not read for unchanged.

**Tests.** `TestAPlantedEntryIsReportedWhenAWalkComesToIt`.

**Fix.** For an absent name, a monitor also keeps the entries past the end of the walk, and those of the wildcards.
