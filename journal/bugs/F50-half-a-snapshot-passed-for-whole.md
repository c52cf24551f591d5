# F50: a stopping node ended half a snapshot as a complete answer

**How it showed.** A node that was told to stop sent 131,072 bytes of a snapshot of 30 MB, with status 200, a proper end, and leave to keep
it for a year.

**Cause.** The error of a stream was dropped, so the server ended the answer as usual.

**Fix.** A stream that fails breaks the connection. Under HTTP/1.0, where a reader cannot tell that from an end, a stream may not be cached
at all. Every other answer has a length.

**Cost.** A cache that speaks HTTP/1.0 to the node keeps no snapshots. The shipped configuration speaks 1.1.

**Tests.** `TestBugAStoppingNodeCutsASnapshotShortAndLetsCachesKeepIt`, which first showed it, failed before and passes now.
`TestNoStreamIsKeptUnderHTTP10` is new.

**Attack.** A second reader found no other answer without a length. The test fails with the fix taken out.
