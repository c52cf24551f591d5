# F2028: a batch that no disk took got 202

**Found by** a model checking its record of clients' requests.

**How it showed.** No replica had room for a batch. It got 202, and was gone after a restart. It is what was left of F1847.

**Cause.** A replica answered `Stored` once it had tried to write, so that full disks stop no tick. The 202 counted the same answers, also those of a process that had since ended.

**Fix.** `Stored` says whether the write has failed. Plans still count a batch in memory, and the 202 counts only one on disk. A restart ends a replica's word.

**Cost.** Such a batch, and the changes behind it, get 503 until they are published. A replica of the last release does not say that its write has failed.

**Tests.** `TestABatchIsSaidToWaitOnlyOnceMostDisksHaveIt`.
