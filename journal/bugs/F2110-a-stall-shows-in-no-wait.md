# F2110: a stall of 25 s showed in no wait

**Found by.** A model that tested the operators' tools.

**How it showed.** After a pause of the authority, the worst wait was under a second, and no alert could fire.

**Cause.** Merged ticks were timed from the last of them.

**Fix.** They are timed from the first. After a restart that follows from the last certificate's time.

**Test.** `TestTicksThatGotNoStatementShowInTheWait`.
