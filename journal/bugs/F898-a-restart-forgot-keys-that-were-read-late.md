# F898: after a rebuild, a restart forgot keys of the last 600 statements

**How it showed.** A tester of the core paused the witnesses during a rebuild, and later restarted the replicas in turn. A confirmed change then got 404, and its repeat was published again (D3, D27, D32).

**Cause.** A leader that cannot get the statements in time goes on without their keys, and every replica reads those later, into memory. Only the log's entries said that they were missing, and a compaction dropped those.

**Fix.** The gap is in the memo that goes with the state ([F391](F391-a-draft-dropped-the-waiting-changes.md)).

**Cost.** One more number in the memo.

**Tests.** `TestKeysThatARebuildHasReadLateOutlastARestart` failed before and passes now. So does the tester's case.
