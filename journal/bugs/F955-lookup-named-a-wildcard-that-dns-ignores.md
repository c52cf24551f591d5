# F955: `halden lookup` named a wildcard that DNS may ignore, as if that were proved

**How it showed.** A tester of the clients read it in the code. With `*.a.` and `x.b.a.` in the zone, DNS gives nothing for `y.b.a.`, and `halden lookup` printed the wildcard's records for it.

**Cause.** Names are ordered by their hashes, so no proof shows that `b.a.` has nothing below it. Only the Go package said so.

**Fix.** The command says what is proved and what is not, in its answer and its help. To prove more would take another format of snapshots.

**Cost.** None.

**Tests.** `reading.txtar` requires the line, and failed before.
