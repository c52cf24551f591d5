# F2800: a leader in between hid a rival's draft, and an earlier change undid it

**Found by** the author of [F2711](F2711-a-dropped-change-takes-later-ones-with-it.md)'s fix, by reading and then by a test. It has not been played with processes.

**How it showed.** Two replicas were cut off, and gave 202 for a batch and a change. The third drafted a later change to that name, and all restarted. The next leader adopted that draft and published it, and failed while its gate examined the batch. Its successor published the earlier change on top.

**Cause.** Since [F2007](F2007-an-inherited-change-undoes-a-later-one.md), an inherited change is held against the adopted drafts that the newest plan lacks. But the adopter's own plans have those drafts, and still named the older feeds.

**Fix.** `bequeath` in `legacy.go`. A leader that adopts such a draft with changes names only its own feed, from its first plan on. A draft of the plan's own leader is exempt, if that had judged all that it inherited.

**Cost.** If that leader fails before it has judged the waiting changes, they are dropped. That is part of F2711.

**Test.** `TestAChangeUndoesNoRivalsDraftThatALeaderInBetweenHasAdopted`.
