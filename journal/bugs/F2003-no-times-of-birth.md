# F2003: restored files passed on a file system without times of birth

**Found by** a model testing the nodes' storage.

**How it showed.** On ext4 with inodes of 128 bytes, a backup was put back in place. All four witnesses signed twice.

**Cause.** Nobody looked whether `statx` had given a time of birth. The mark then named only its inode's number, which ext4 uses again at once.

**Fix.** Without a time of birth, the mark names the file's handle for NFS, which has the inode's generation. With neither, no mark proves anything.

**Cost.** On a file system with neither, a witness sits out at each start that its mirror does not cover.

**Test.** `TestAFileThatIsMadeAgainHasAnotherIdentityWithoutTimesOfBirth`.
