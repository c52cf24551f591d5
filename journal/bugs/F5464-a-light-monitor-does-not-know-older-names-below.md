# F5464: a light monitor does not know the names that were already below yours

**Found by** a model reading the guide.

**How it shows.** The zone has a delegation below a watched name when a light monitor begins. An edit of that name is reported. An edit of its name server's address, elsewhere in the zone, is not.

**Cause.** The snapshot is ordered by the hashes of names, so no proof lists the names below one.

**Still open,** and untried. It would take the whole zone once. An owner who lists those names, or keeps a whole copy, is not affected.

**Test.** `TestBugALightMonitorMissesWhatAnOlderNameBelowRestsOn` is expected to fail.
