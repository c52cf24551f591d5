# F2362: `history` failed at a handover in its margin

**Found by** a model trying to break the clients' fixes.

**How it showed.** With a later roster and a good `--from`, it listed nothing and exited with 1.

**Cause.** The margin that the fix of F2041 added reached statements that this roster cannot date.

**Fix.** The margin ends at the roster's first statement.

**Cost.** None.

**Test.** `TestHistoryUnderALaterRosterDatesNothingFromBeforeIt`.
