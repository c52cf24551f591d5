# F5062: `verify --server` took a retired roster's statement

**Found by** a model testing the owner's tools.

**How it shows.** A roster's leaked keys certify a hijack after its handover. Offline the proof is refused, since it holds the handover. With `--server` it was valid, and so was a bare certificate.

**Cause.** The servers gave the line of rosters, but not where each ended. The file's own handover was then passed over as already known.

**Fix.** A handover in the file always retires its roster. With `--server`, each statement of a retired roster is held against the handover that the servers prove, and against their statement of that number if they still have it.
That costs one request for each such roster and one for each such statement. If no server shows the handover, the file is refused. Evidence stays valid, as before.

**Tests.** `TestARetiredRosterProvesNothingBesideTheServersLog`.
