# F691: disks that were mounted one at a time threw their logs away

**How it showed.** A tester with real processes started all three replicas with their disks not mounted, and then mounted them one machine at a time. Each dropped its intact log, and only a rebuild from nothing went on.

**Cause.** A replica left its group when a majority had a leader in another, even if that group knew nothing and was itself waiting for `--rebuild`.

**Fix.** Nobody gives way to a blank log: it is the blank one that is dropped ([F690](F690-a-rebuild-preferred-an-empty-log.md)). The log goes on once a majority of the disks are back.

**Cost.** None beyond F690's. Until that majority is back, the first mounted replica asks for `--rebuild`, as any sole survivor does.

**Tests.** `TestDisksThatAreMountedOneAtATimeKeepTheirLogs` failed before and passes now.
