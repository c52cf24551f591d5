# F5464: a light monitor does not know the names that were already below yours

**Found by** a model reading the guide.

**How it shows.** The zone has a delegation below a watched name when a light monitor begins. An edit of that name is reported. An edit of its name server's address, elsewhere in the zone, is not.

**Cause.** The snapshot is ordered by the hashes of names, so no proof lists the names below one.

**Still open.** Take two zones that differ only in one name below yours. The same proofs can be given of every other name, so a reader must guess that name, or read the whole zone. An NSEC chain would list such names, but the registry writes it, and [may leave one out](F5424-a-false-chain-denies-a-deep-domain.md).
Reading the zone once was [measured for the light resolver](F2517-a-light-resolver-cannot-say-nxdomain.md): 70 MB for a million names, in place of 31 KB. That is the download that `--light` is there to avoid.

An owner who lists those names, or keeps a whole copy, is not affected. Nor is one whose name is a delegation: that hides all names below it but its glue, which is watched, and its removal is reported.

**Test.** `TestBugALightMonitorMissesWhatAnOlderNameBelowRestsOn` is expected to fail.
