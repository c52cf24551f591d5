# F643: answers to appends hide a leader's loss

**How it showed.** An attempt at [F330](F330-lodging-in-the-worst-round.md) made `TestBugALeaderThatLosesWhatComesInKeepsTheLead` fail. Its case then failed with 4 seeds of 400 without that attempt, and with 5 with it.

**Cause.** For [F171](F171-a-leader-that-loses-what-comes-in.md), a leader counts the heartbeats after which no answer came. While entries wait, their appends are repeated and each is answered twice, so one answer often gets through a loss of 80%.
A leader that had just synced also counted the heartbeat as answered, whatever it had lost.

**Fix.** A follower numbers every copy of its answers. A heartbeat now also counts as unanswered if, at the last answers that came, over two had been lost for each (`consensus/deaf.go`). A slow path or a busy follower leaves no gap in the numbers.

**Tried.** To count only answers to heartbeats: a follower leaves those out while it answers appends, so a busy leader that was sound resigned (`TestLossesOnALongPathCostNoRoundTrips`).

**Cost.** A few bytes in each answer, in the field `Beat`, which earlier builds ignore there. Followers of those builds number nothing, and are judged as before. A leader that loses half of what comes in resigns somewhat more often.

**Tests.** `TestBugAnswersToTheFeedHideALeadersLoss` failed before and passes now. The case of `TestBugALeaderThatLosesWhatComesInKeepsTheLead`, cut to six statements, passed with each of 1,000 seeds.
