# F393: a read that failed became a final 401 for the good main token

**How it showed.** A tester of the core found it with real processes. While one replica's read of `token` failed with EIO or EMFILE, it said that the token was wrong or revoked, and `halden submit` said that nothing was changed and asked no other replica.

**Cause.** `WatchToken` took every error for a removal of the file.

**Fix.** Only a file that is gone, closed to the process or bad revokes the token. After any other error the replica does not know, and says 503 to every token that is not a named one. It does not go on with the last, which may have been replaced.

**Cost.** None.

**Tests.** `TestAFailedReadOfTheTokenIsNoRevocation` and `TestAReplicaThatCannotReadItsTokenCallsNoneWrong` fail without the change. In the tester's runs the replica now says 503, and `halden submit` goes on to another.
