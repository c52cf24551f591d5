# F198: a rebuilt authority contradicted a stamp that witnesses had seen, and none had signed

**How it showed.** In write storms with a sole replica that lost its disk, about one in three hundred left witnesses with evidence against an honest authority, though all had answered the inquiry. In one the log then stopped.

**Cause.** A witness reported only what it had signed. It may hold a stamp that it cannot sign yet, because it is starting, or lacks the changes or the statement before.

**Fix,** in part. A sole replica now lodges each statement before it stamps it, and so do several unless the statement would outlast any one disk: see [F18](F18-an-honest-authority-stamped-two-statements.md), also for the cost. And a witness tells an inquiry of every
stamped statement that it has found valid, whether or not it could sign.

**Tried.** Where the changes or the statement before reached no witness, nobody can make the statement again. Only lodging every statement prevents that, which was built and made ticks late: F18 has the figures.

**Tests.** `TestBugARebuildDoesNotContradictAStampThatNobodyHasSigned` and `TestARebuildFindsAStampThatItsWitnessesCouldNotSignYet` failed before and pass now. `TestBugARebuildOfThreeDoesNotContradictAStampThatNobodyHasSigned` is expected to fail.

**Attack.** See [F18](F18-an-honest-authority-stamped-two-statements.md). The test that moved into a helper is unchanged for a sole replica.

**Still open.** If three or more replicas all lose or roll back their disks while a statement is on its way whose changes, or predecessor, no witness has, the authority stamps a second one at that number: no client is misled, but witnesses hold evidence against it, and the log can stop. Keep the replicas on separate disks.
