# F2806: a hand-down's change undid a later one that still waited

**Found by** [a parted storm](../storms-behind-the-losses.md), seed 4100053 at fa524527. It has not been played with processes.

**How it showed.** Standbys that were cut off gave 202 for a change. The leader went on alone, and took a later change to that name. The lead changed before that was published. The new leader published the later change, and then the earlier one on top.

**Cause.** Since [F2710](F2710-a-hand-down-outranked-a-renewed-leader.md), a stray change is held against the log and the adopted drafts. It was not held against the other side's waiting changes, which are judged first.

**Fix.** `findRivals` in `strays.go`. It is held against those too, unless the stray feed has them ahead of all its own.

**Cost.** The stray change is dropped also if it was in truth the later one. Nothing shows which it was.

**Test.** `TestAChangeOfAHandDownUndoesNoneThatTheOldLeaderHasTakenSince`.
