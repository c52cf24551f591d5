# F5054: a light resolver fails on a full XFS once its folder has been copied

**Found by** a model testing resolvers in the field. It is of [F3005](F3005-a-light-resolver-failed-on-a-full-btrfs.md)'s kind.

**How it shows.** The data folder is copied with `cp -a` to the same XFS, and the disk then fills. Each question gets SERVFAIL.

**Cause.** A light resolver stores its mark before it answers, if need be in room that it has set aside. The copy shares that room's blocks, so a write there needs a new block.

**Fix.** The resolver also holds ballast: a file without a name, which no copy can share. If the room refuses a write, it frees that, and at once writes all of the room again, which gives it blocks of its own.

**Considered.** Writing the room again every so often. A copy may be the very thing that fills the disk.

**Cost.** 2 MiB of the disk, and four times the roster's size. A disk that lacks twice that gets no ballast.

**Test.** `TestALightResolverAnswersOnAFullXFSThatHasACopyOfItsFolder`. The story `a-light-resolver-fails-on-a-full-xfs-after-a-copy-of-its-folder` showed it.
