# F198: a rebuilt authority contradicted a stamp that witnesses had seen, and none had signed

**How it showed.** In write storms with a sole replica that lost its disk, about one in three hundred left witnesses with evidence against an honest authority, though all had answered the inquiry. In one the log then stopped.

**Cause.** A witness reported only what it had signed. It may hold a stamp that it cannot sign yet, because it is starting, or lacks the changes or the statement before.

**Fix.** Every statement is lodged, with its changes, before it is stamped: see [F18](F18-an-honest-authority-stamped-two-statements.md), also for the cost. And a witness tells an inquiry of every
stamped statement that it has found valid, whether or not it could sign.

**Tests.** `TestBugAnEmptyDiskDoesNotContradictAStampThatNobodyHasSigned` and `TestARebuildFindsAStampThatItsWitnessesCouldNotSignYet` failed before and pass now. So did `TestBugThreeEmptyDisksDoNotContradictAStampThatNobodyHasSigned`.

**Attack.** See [F18](F18-an-honest-authority-stamped-two-statements.md). The test that moved into a helper is unchanged for a sole replica.
