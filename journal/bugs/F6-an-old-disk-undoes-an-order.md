# F6: one old disk undid a confirmed revocation

**How it showed.** A revocation was confirmed on two replicas of three. One came back with an old disk while the other was silent, and the token worked again.

**Cause.** Orders were confirmed once they were committed.

**Fix.** An order succeeds only once one replica more than a majority has it. It takes effect as soon as before, and the command then says that it is in effect but not yet safe.

**Cost.** With a replica of three away, every order ends after 4 s with that message and the status 1, approvals included. Removing the dead replica does succeed.

**Tests.** `TestBugARevocationOutlastsOneOldDisk`, `TestBugARevocationIsLostWithOneOldDisk`, `TestAConfirmationWaitsForTheWitnessesOrForOneCopyMoreThanAMajority`; by hand, `revoked-token` and `withdrawn-roster`.

**Attack.** Write storms undid confirmed orders with one old disk in two ways: F197 and F199. A third: a fourth replica joined while one of three was away, and that one and an old disk were a majority of the three. `TestBugAnOrderOutlastsAnOldDiskAndAVoterThatHasNotHeardOfANewcomer` shows that, and is expected to fail. `TestAnOrderThatIsNotYetSafeSaysSoAndFails` now tests what the commands say.

**Still open.** If a replica is added while another is away, and before that one is back a third is restored from an older disk, orders given meanwhile can be undone. Empty a data folder instead of restoring it.
