# F14: an old disk published its backlog again

**How it showed.** A disk over 1,024 statements old came back, and the changes that had been waiting on it were published a second time.

**Cause.** The leader passed over the statements in between, and kept the backlog that they had published.

**Fix.** Before it passes over any statement, a leader drops the whole backlog (`authority/adopt.go`). None of it is confirmed by that log.

**Cost.** None.

**Tests.** `TestBugAnOldDiskDoesNotPublishItsBacklogAgain`, and `TestLeftoversFromBeforeAllThatIsReadBackAreDropped` for a disk that is older than the hour which is now read back.

**Attack.** `TestLeftoversFromBeforeAllThatIsReadBackAreDropped` fails without the fix. The backlog now goes before every adoption: F190.
