# F501: a stale mirror overruled a vote, and the witness signed twice

**How it showed.** In a test, a vote reached the mirror and gave no piece. The witness was restored, ran without its mirror, as version 5 does, and signed another statement at that number. With the mirror back, it signed the first as well.

**Cause.** Where record and mirror differed, the mirror's vote stood, on the ground that the other could have given no piece. That holds only if the mirror was kept throughout.

**Fix.** Where they differ, the witness signs nothing until the log has passed that number. A damaged mirror is now logged too.

**Cost.** Such a witness abstains for a statement. If the threshold needs it, the log waits for `end-sit-out`.

**Tests.** `TestAStaleMirrorOverrulesNoVote` failed before.
