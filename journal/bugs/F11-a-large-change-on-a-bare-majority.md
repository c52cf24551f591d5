# F11: a large change was acknowledged with its bytes on a bare majority

**How it showed.** One old disk and one silent replica then lost it, and all later changes waited behind it until the silent one was removed.

**Cause.** The acknowledgement counted the copies of the entry, and not of the bytes. A change was given up only when every replica was in touch.

**Fix.** Only publication confirms. A change that no replica in touch has had for 30 s is dropped, so later ones go on; it was never confirmed, and its sender sends it again. The changes behind it go too, since they were judged with it.

**Cost.** In that double fault, changes wait for 30 s.

**Tests.** `TestBugALargeChangeOutlastsOneOldDiskWhileAReplicaIsSilent`, which now waits for the confirmation, and `TestAChangeThatNobodyInTouchHasDoesNotHoldUpLaterOnes`.

**Attack.** The test of the dropping fails without it. The changes behind a dropped one had to go in an unsigned zone too: F192.
