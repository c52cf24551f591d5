# F3005: a light resolver said SERVFAIL on a full btrfs

**How it showed.** Once the disk was full, each question about a new statement got SERVFAIL.

**Cause.** A light resolver stores its mark before it answers, if need be in room that it has set aside. btrfs needs a new block for each write, unless a file was marked while it was empty.

**Fix.** The room's files are marked (`chattr +C`). A copy loses that mark, and earlier releases did not set it, so each start makes an empty room anew if the disk has space.

**Test.** `TestALightResolverAnswersOnAFullBtrfs`.
