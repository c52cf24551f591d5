# F397: a statement counted as lodged though the one before it was not

**How it showed.** A tester of [F18](F18-an-honest-authority-stamped-two-statements.md)'s fix saw it in reading. No run has led to a second stamp: that would take three rollbacks in a row.

**Cause.** A successor stamps at once what the replicated log says is lodged. That is safe if it could have been stamped then, since every later inquiry takes it up. But an inquiry stops at a statement that it does not find, so a rival of the one behind could get a higher ballot.

**Fix** (`lodge.go`). A lodging counts, and is noted in the log, only once those before it do.

**Cost.** None. It could not be stamped sooner.

**Tests.** `TestASuccessorLodgesAgainWhatFollowsAStatementThatWasNotLodged` failed before and passes now.
