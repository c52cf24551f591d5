# F5527: on some file systems a witness sits out at every start

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** On a file system that has neither creation times nor NFS file handles, a witness sits out after each start. A folder that was copied from an image delays a new log until seven in eight witnesses run.

**Cause.** The witness cannot tell its own files from a restored copy, and takes the safe side.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
