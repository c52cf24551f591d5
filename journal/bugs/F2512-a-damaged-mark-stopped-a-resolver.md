# F2512: a damaged mark kept a resolver from starting

**Found by** a model fixing the clients, as a sibling of [F2227](F2227-a-damaged-mark-stops-an-archive.md).

**How it showed.** With one wrong byte in `mark`, every start failed, and said to remove the stored state.

**Cause.** Any fault in the client's files ended the start.

**Fix.** If the mark alone is damaged, it counts as lost. A whole copy still offers nothing older than it has offered. A light resolver has no such record, so it starts only once every earlier head is stale: by default 70 s after the mark was written. Its unit keeps trying.

**Cost.** A fork at just that time is not noticed, as with a new folder. A damaged handover, or a mark that seems to be another roster's, still stops the start, since a wrong `--roster` looks the same.

**Tests.** `TestADamagedMarkNeitherStopsAWholeCopyNorTurnsItBack` and `TestALightResolverOutwaitsADamagedMark`, which failed before.
