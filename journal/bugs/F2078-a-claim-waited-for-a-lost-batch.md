# F2078: every claim waited for a batch that no replica had

**Found by** a model testing the authority.

**How it showed.** Full disks took a plan and not its batch, in a cut from the witnesses. After a restart no claim ended, ever.

**Cause.** A claim waited without end for all that the newest plan names. It could also miss the witnesses that had the batch, since fetches from replicas used up its turn.

**Fix.** Once every replica that has answered denies having the batch, a draft that the plan does not mark as lodged counts as if those disks were lost. If it was lodged after all, witnesses name it, and their answers count only once it has been fetched from them. No time-out has a part in that.

**Cost.** The batch is dropped, and must be sent again. It had no 202.

**Tests.** `TestTheLogGoesOnWithoutADraftedBatchThatNoReplicaHasSaved`.
